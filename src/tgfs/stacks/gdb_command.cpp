#include "tgfs/stacks/gdb_command.h"

#include <elf.h>

#include <filesystem>

#include "base/common/core_format.h"
#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "base/common/text.h"
#include "tgfs/command/progress_line.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/job_stop.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs {
namespace {

constexpr size_t kBlockBytes = size_t{8} << 20;

struct Arguments {
  stacks::Options options;
  uint32_t rank = 0;
  std::string program;
  std::string output_path;
  std::vector<std::string> gdb_arguments;
};

// A core file has the process's secrets. A temporary one has no name, so it ends with gdb.
Result<FileDescriptor> create_core_file(const std::string& output_path) {
  if (!output_path.empty()) {
    FileDescriptor file(open(output_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file) return make_system_error("cannot create " + output_path);
    return file;
  }
  const char* directory = std::getenv("TMPDIR");
  std::string path =
      fmt::format("{}/tgfs-core-XXXXXX", directory != nullptr && *directory != 0 ? directory : "/var/tmp");
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file) return make_system_error("cannot create " + path);
  unlink(path.c_str());
  return file;
}

Status download_core(client::Session& session, const std::string& path, const FileDescriptor& output) {
  Result<client::File> file = session.open_file(path);
  if (!file) return forward_error(file);
  const ProgressLine progress;
  std::vector<char> block(kBlockBytes);
  for (uint64_t offset = 0;;) {
    const Result<size_t> size = file->read(block, offset);
    if (!size) return forward_error(size);
    if (*size == 0 && !file->is_complete())
      print_diagnostic("partial: a node is missing, on which another process may claim the rank");
    if (*size == 0) return {};
    std::string_view bytes(block.data(), *size);
    if (const Status status = write_all(output.get(), bytes); !status)
      return make_error(status.error().code,
                        "cannot store the core file, whose directory is $TMPDIR or that of --output: {}",
                        status.error().message);
    offset += *size;
    progress.show_text(fmt::format("copied {} MiB of the core file", offset >> 20U));
  }
}

// Returns the content of one of the notes of tgfs, which come first, or an empty string.
std::string read_core_note(const FileDescriptor& core, uint32_t type) {
  constexpr size_t kOwnerBytes = 8;
  const auto read_at = [&](auto& value, uint64_t offset) {
    return pread(core.get(), &value, sizeof value, static_cast<off_t>(offset)) > 0;
  };
  Elf64_Phdr segment{};
  if (!read_at(segment, sizeof(Elf64_Ehdr))) return "";
  struct {
    Elf64_Nhdr header;
    std::array<char, kOwnerBytes> owner;
    std::array<char, PATH_MAX> content;
  } note{};
  for (uint64_t offset = segment.p_offset;
       read_at(note, offset) &&
       std::string_view(note.owner.data(), kProgramNoteOwner.size()) == kProgramNoteOwner;
       offset += sizeof note.header + kOwnerBytes + (uint64_t{note.header.n_descsz} + 3) / 4 * 4) {
    if (note.header.n_type == type)
      return {note.content.data(), std::min<size_t>(note.header.n_descsz, note.content.size())};
  }
  return "";
}

Result<ExitStatus> save_core(client::Session& session, const std::string& session_directory,
                             Arguments& arguments, const FileDescriptor& core) {
  stacks::Options& options = arguments.options;
  const Result<std::string> job = stacks::select_job(session, options.job);
  if (!job) return forward_error(job);
  options.job = *job;
  options.ranks = std::to_string(arguments.rank);
  const std::string path =
      fmt::format("jobs/{}{}/{}/core", job->starts_with('@') ? "@" : "", *job, arguments.rank);
  Status status;
  std::vector<std::string> unconfirmed_sets;
  const Result<bool> was_stopped = stacks::run_with_job_stopped(
      session, session_directory, options, [&] { status = download_core(session, path, core); },
      unconfirmed_sets);
  if (!was_stopped) return forward_error(was_stopped);
  if (!status) return forward_error(status);
  if (!*was_stopped)
    print_diagnostic("the rank may have run during the copy, so its memory may not be of one instant");
  return ExitStatus::kComplete;
}

Result<ExitStatus> run_gdb(const CommandContext& context, Arguments& arguments) {
  const Result<FileDescriptor> core = create_core_file(arguments.output_path);
  if (!core) return forward_error(core);
  Result<ExitStatus> saved =
      stacks::run_in_session(context, arguments.options.launch_arguments,
                             [&](client::Session& session, const std::string& directory) {
                               return save_core(session, directory, arguments, *core);
                             });
  if (saved != ExitStatus::kComplete) {
    if (!arguments.output_path.empty()) unlink(arguments.output_path.c_str());
    return saved;
  }
  const std::string program =
      arguments.program.empty() ? read_core_note(*core, kProgramNoteType) : arguments.program;
  if (const std::string registers = read_core_note(*core, kUnknownRegistersNoteType); !registers.empty())
    print_diagnostic(
        fmt::format("these threads did not stop, so gdb shows wrong values for these registers:\n{}",
                    trim_text(registers)));
  if (access(program.c_str(), R_OK) != 0)
    print_diagnostic(fmt::format("this host lacks the rank's program {}; name a copy with --program",
                                 quote_json(program)));
  fcntl(core->get(), F_SETFD, 0);
  std::vector<std::string> words{"gdb", "--quiet", "--se=" + program, "--core=" + get_descriptor_path(*core)};
  words.insert(words.end(), arguments.gdb_arguments.begin(), arguments.gdb_arguments.end());
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  execvp(pointers.front(), pointers.data());
  return make_system_error("cannot run gdb");
}

}  // namespace

void add_gdb_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.add_command(
      "gdb", "Copies a rank's core file during a stop, resumes the rank, and runs gdb on the copy.",
      [arguments](const CommandContext& context) { return run_gdb(context, *arguments); });
  command.add_option("JOB", arguments->options.job, "The job's name.")->required();
  command.add_option("RANK", arguments->rank, "The rank's number.")->required();
  // With `allow_extra_args`, CLI11 splits a word in brackets at its commas.
  command.add_option("ARGUMENTS", arguments->gdb_arguments, "Further arguments of gdb, after `--`.")
      ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
      ->allow_extra_args(false)
      ->take_all();
  command
      .add_option("--program", arguments->program,
                  "A copy of the rank's executable (default: its path on the node).")
      ->type_name("PATH");
  command
      .add_option("-o,--output", arguments->output_path,
                  "Keeps the core in this new file (default: a temporary one in $TMPDIR or /var/tmp).")
      ->type_name("PATH");
  stacks::add_launch_options(command, arguments->options.launch_arguments);
}

}  // namespace tgfs
