#include "tgfs/file_commands.h"

#include <absl/strings/str_split.h>

#include "base/common/text.h"
#include "base/selectors/path.h"
#include "client/client.h"
#include "tgfs/command/early_result.h"
#include "tgfs/file_tools/file_tools.h"

namespace tgfs {
namespace {

struct Arguments {
  std::string path;
  std::vector<std::string> words;
  bool is_long_format = false;
  bool should_append = false;
};

Result<ExitStatus> list_path(client::Session& session, const Arguments& arguments) {
  const Result<client::DirectoryListing> listing = session.list_directory(arguments.path);
  if (!listing) return forward_error(listing);
  std::string output;
  for (const auto& [name, attributes] : listing->entries) {
    if (arguments.is_long_format) {
      output += attributes.type == FileType::kDirectory ? 'd' : '-';
      output += attributes.is_writable ? "rw " : "r- ";
    }
    output += escape_control_characters(name) + '\n';
  }
  if (const Status status = write_output(output); !status) return forward_error(status);
  if (listing->missing_nodes.empty()) return ExitStatus::kComplete;
  print_diagnostic("partial listing; missing nodes: " + listing->missing_nodes);
  return ExitStatus::kPartial;
}

Result<ExitStatus> read_blocks(client::Session& session, const std::string& path,
                               const std::function<Status(std::string_view)>& on_block) {
  Result<client::File> file = session.open_file(path, O_RDONLY | TGFS_O_READ_AT_OPEN);
  if (!file) return forward_error(file);
  std::vector<char> buffer(size_t{512} << 10);
  // A growing log may never give an empty read.
  const Path parsed = parse_path(path).value_or(Path{});
  const bool ends_at_short_read = parsed.get_selector_count() == 0 && parsed.components.size() > 2 &&
                                  parsed.components[0].text == "nodes" &&
                                  parsed.components[2].text == "files";
  for (uint64_t offset = 0;;) {
    const Result<size_t> size = file->read(buffer, offset);
    if (!size) return forward_error(size);
    if (*size == 0) return get_exit_status(file->is_complete());
    if (const Status status = on_block({buffer.data(), *size}); !status) return forward_error(status);
    if (ends_at_short_read && *size < buffer.size()) return get_exit_status(file->is_complete());
    offset += *size;
  }
}

// Returns `text` with kSkipStragglersOption, unless it has chosen for itself or is no group with a text
// result that ends.
std::optional<std::string> make_early_path(const std::string& text) {
  const Result<Path> path = parse_path(text);
  if (!path || path->get_selector_count() == 0 || path->options.format != Format::kText ||
      path->components.back().text == "events" || text.find(":stragglers=") != std::string::npos)
    return std::nullopt;
  std::vector<std::string> components = absl::StrSplit(text, '/');
  const auto selector = std::ranges::find_if(components, [](const std::string& component) {
    return component.starts_with('@') && !component.starts_with("@@") && !component.starts_with("@:");
  });
  if (selector == components.end()) return std::nullopt;
  *selector += kSkipStragglersOption;
  return fmt::to_string(fmt::join(components, "/"));
}

Result<ExitStatus> read_path(client::Session& session, const Arguments& arguments) {
  const std::optional<std::string> early_path = make_early_path(arguments.path);
  bool is_buffered = false;
  return EarlyResult::run_reader(early_path.has_value(), [&](EarlyResult& early) -> Result<ExitStatus> {
    is_buffered |= early.skips_stragglers();
    if (!is_buffered) return read_blocks(session, arguments.path, write_output);
    std::string text;
    const auto status = read_blocks(session, early.skips_stragglers() ? *early_path : arguments.path,
                                    [&text](std::string_view block) {
                                      text += block;
                                      return Status();
                                    });
    // The first line counts the members by outcome.
    const bool has_stragglers = status == ExitStatus::kPartial &&
                                text.find(fmt::format("\n{}: ", kStragglerErrorName)) != std::string::npos;
    if (!status || !early.begin_output(text.substr(0, text.find('\n')), has_stragglers)) return status;
    return write_output(text).map([&] { return *status; });
  });
}

// Returns fewer than `size` bytes only at the end of the input.
Result<std::string> read_standard_input(size_t size) {
  std::string data(size, '\0');
  data.resize(std::fread(data.data(), 1, size, stdin));
  if (std::ferror(stdin) != 0) return make_system_error("cannot read standard input");
  return data;
}

Result<ExitStatus> write_to_group(client::File& file, const std::string& data) {
  const Result<client::Content> report = file.write_and_read_report(data);
  if (!report) return forward_error(report);
  return write_output(report->data).map([&] { return get_exit_status(report->is_complete); });
}

Result<ExitStatus> write_path(client::Session& session, const Arguments& arguments) {
  constexpr size_t kBlockBytes = kMaxWriteBytes + 1;
  const Result<Path> path = parse_path(arguments.path);
  if (!path) return forward_error(path);
  Result<std::string> data = arguments.words.empty() ? read_standard_input(kBlockBytes)
                                                     : fmt::format("{}\n", fmt::join(arguments.words, " "));
  if (!data) return forward_error(data);
  // Checked before the open: closing without a write would empty the files.
  const bool is_group = path->get_selector_count() > 0;
  if (is_group && data->size() > kMaxWriteBytes) {
    return make_error(EFBIG, "a write to a group takes at most {} bytes; use `tgfs cp` for more",
                      kMaxWriteBytes);
  }
  const bool is_staged = !arguments.should_append && data->size() > kMaxWriteBytes;
  const int mode_flag = is_staged ? kStagedWritesFlag : O_TRUNC;
  Result<client::File> file =
      session.open_file(arguments.path, O_RDWR | O_CREAT | (arguments.should_append ? O_APPEND : mode_flag));
  if (!file) return forward_error(file);
  if (is_group) return write_to_group(*file, *data);
  const bool is_selection = path->components.size() == 3 && path->components.front().text == "groups";
  uint64_t offset = 0;
  do {
    // The close would apply a selection that has no newline, but not tell whether it is partial.
    if (is_selection && !data->ends_with('\n') && std::ungetc(std::getchar(), stdin) == EOF) *data += '\n';
    if (const Status status = file->write(*data, offset); !status) return forward_error(status);
    offset += data->size();
    data = arguments.words.empty() ? read_standard_input(kMaxWriteBytes) : "";
    if (!data) return forward_error(data);
  } while (!data->empty());
  if (const Status status = is_staged ? file->write("", offset) : Status(); !status)
    return forward_error(status);
  const bool is_complete = file->is_complete();
  if (!is_complete)
    print_diagnostic("the selection is partial; a read through the group names what it lacks");
  return file->close().map([&] { return get_exit_status(is_complete); });
}

}  // namespace

void add_file_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto* run) -> CLI::App& {
    CLI::App& command =
        command_line.add_command(name, description, [arguments, run](const CommandContext& context) {
          return client::Session::connect(context.session_directory).and_then([&](client::Session session) {
            return run(session, *arguments);
          });
        });
    command.add_option("PATH", arguments->path, "A path relative to the namespace's root.")
        ->required(name != "ls");
    return command;
  };
  add_command("ls", "Lists a directory.", list_path)
      .add_flag("-l,--long", arguments->is_long_format, "Shows each entry's type and access.");
  add_command("read", "Prints a file, or the merged result of a group.", read_path);
  CLI::App& write =
      add_command("write", "Writes to a file, or to a group and prints the report.", write_path);
  // With `allow_extra_args`, CLI11 splits a word in brackets at its commas. Without it, a positional takes
  // as many words as its minimum count, which `take_all` does not enforce.
  const CLI::Option* words =
      write.add_option("WORDS", arguments->words, "The line to write (default: standard input).")
          ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
          ->allow_extra_args(false)
          ->take_all();
  write.add_flag("--append", arguments->should_append,
                 "Appends to exported files instead of replacing them.");
  // In `tgfs write PATH ls -a`, the flag may be a word of the line.
  const auto refuse_after_words = [&write, words](const std::string& name) {
    const auto& order = write.parse_order();
    if (std::find(std::ranges::find(order, words), order.end(), write.get_option(name)) != order.end())
      throw CLI::ValidationError(name,
                                 "is ambiguous after a word; put it before PATH, or `--` before the words");
  };
  const auto set_append = [arguments, refuse_after_words] {
    refuse_after_words("-a");
    arguments->should_append = true;
  };
  write.add_flag_callback("-a", set_append, "As --append.");
  const auto show_help = [refuse_after_words] {
    refuse_after_words("-h");
    throw CLI::CallForHelp();
  };
  write.set_help_flag();
  write.add_flag_callback("-h,--help", show_help, "Print this help message and exit");
  tools::add_name_commands(command_line);
}

}  // namespace tgfs
