#include "provider/process/identity/probe.h"

#include <algorithm>

#include "base/common/digest.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/identity/child_wait.h"
#include "provider/process/identity/loader_state.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// A process in the middle of execve has no variables yet, and beside a rank would make the result partial.
constexpr Duration kExecTimeout = std::chrono::milliseconds(100);

constexpr auto kWrapperPrograms = std::to_array<std::string_view>(
    {"sh",      "bash", "dash",    "zsh",   "ksh",     "csh",          "tcsh",   "fish",
     "busybox", "time", "timeout", "flock", "xargs",   "strace",       "ltrace", "perf",
     "gdb",     "nsys", "ncu",     "xterm", "starter", "starter-suid", "bwrap",  "uv"});
constexpr auto kUtilityPrograms = std::to_array<std::string_view>(
    {"tee",   "cat",    "sed",        "awk",      "gawk",  "mawk",  "grep", "tail",  "logger", "gzip",
     "sleep", "vmstat", "nvidia-smi", "cp",       "mv",    "rm",    "ls",   "mkdir", "rsync",  "tar",
     "sync",  "true",   "date",       "hostname", "uname", "touch", "ln",   "chmod", "df",     "du",
     "find",  "ps",     "free",       "git",      "scp",   "curl",  "wget", "xz",    "zstd",   "bzip2"});

// Uses the executable, because a script's command is the script's name.
ProgramKind classify_program(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (std::ranges::count(kWrapperPrograms, name) != 0) return ProgramKind::kWrapper;
  return std::ranges::count(kUtilityPrograms, name) != 0 ? ProgramKind::kUtility : ProgramKind::kOther;
}

bool is_denied(const Error& error) { return error.code == EACCES || error.code == EPERM; }

class ProcessProbe {
 public:
  ProcessProbe(const Process& process, std::string_view node_name,
               const std::function<void(const ProcessInfo&)>& publish)
      : process_(process), node_name_(node_name), publish_(publish), thread_id_(process.get_pid()) {}

  Status collect_info(const ProcessInfoPointer& previous) {
    // This comes first, so that it shows an exec during the probe.
    auto address_space = process_.open_file("pagemap");
    const auto stat = read_stat();
    if (!stat) return forward_error(stat);
    if (previous && previous->get_key() == process_.get_key()) info_ = *previous;
    const bool is_new_program = info_.access != Access::kReadable || info_.is_address_space_released() ||
                                info_.stat.environment_address != stat->environment_address ||
                                info_.stat.is_forked != stat->is_forked ||
                                info_.stat.command != stat->command;
    info_.pid = process_.get_pid();
    info_.stat = *stat;
    info_.address_space = nullptr;
    if (is_new_program) {
      info_.access = Access::kBlocked;
      info_.launcher = find_launcher_program(stat->command, info_.arguments);
    }
    if (stat->is_exiting) info_.access = Access::kExiting;
    publish_(info_);
    if (stat->is_exiting || (info_.launcher && !is_new_program)) return {};

    const Status status = read_memory(is_new_program);
    if (!status && !is_denied(status.error())) return status;
    if (!status) info_.access = Access::kNotDumpable;
    // An exit during the probe hides the executable, so a shell or a utility would pass for another program.
    if (lacks_executable_ && read_stat().map(&ProcessStat::is_exiting).value_or(true)) {
      info_.access = Access::kExiting;
      info_.arguments.clear();
    }
    if (address_space && info_.access == Access::kReadable && (info_.has_claims() || info_.launcher) &&
        thread_id_ == info_.pid)
      info_.address_space = std::make_shared<const FileDescriptor>(std::move(*address_space));
    publish_(info_);
    return {};
  }

  bool is_in_exec() const { return info_.access == Access::kBlocked; }

 private:
  Result<std::string> read_file(std::string_view name) const {
    return process_.read_thread_file(thread_id_, name);
  }
  std::string read_link(std::string_view name) const {
    return process_.read_link(fmt::format("task/{}/{}", thread_id_, name));
  }

  // A main thread that has exited has no memory, so another thread stands in for it.
  Result<ProcessStat> read_stat() {
    auto stat = process_.read_stat();
    if (!stat || !stat->is_exiting || stat->thread_count <= 1) return stat;
    for (const pid_t thread_id : process_.list_threads().value_or(std::vector<pid_t>())) {
      const auto thread_stat = process_.read_thread_file(thread_id, "stat").and_then(parse_process_stat);
      if (!thread_stat || thread_stat->is_exiting) continue;
      thread_id_ = thread_id;
      stat->is_exiting = false;
      stat->environment_address = thread_stat->environment_address;
      break;
    }
    return stat;
  }

  Status read_memory(bool is_new_program) {
    if (Status status = is_new_program ? read_program() : Status(); !status) return status;
    // Between the start of exec and its end, the new address space has no variables yet.
    if (info_.stat.environment_address == 0) return {};
    info_.access = Access::kReadable;
    if (info_.launcher) return {};
    if (info_.has_claims()) read_wait_state();
    // A shell points `environ` at the variables of its last command.
    if (info_.kind != ProgramKind::kOther) return {};
    publish_(info_);
    return read_loader_state();
  }

  bool can_be_indirect_wrapper() const {
    // A kernel without CONFIG_PROC_CHILDREN has no file `children`.
    return info_.has_claims() && info_.child_wait != ChildWait::kExit &&
           info_.library == CommunicationLibrary::kNone &&
           (info_.stat.thread_count > 1 || read_file("children") != "");
  }

  // Loading a library changes the size of the address space.
  bool is_library_search_due() {
    return info_.has_claims() && info_.library == CommunicationLibrary::kNone &&
           std::exchange(info_.searched_virtual_bytes, info_.stat.virtual_bytes) != info_.stat.virtual_bytes;
  }

  Status read_program() {
    const auto command_line = read_file("cmdline");
    if (!command_line) return forward_error(command_line);
    const auto arguments = split_fields(*command_line, '\0');
    info_.arguments.assign(arguments.begin(), arguments.end());
    std::string text = *command_line;
    std::erase_if(text, [](char character) { return is_digit(character) || character == '\0'; });
    info_.signature = compute_digest(text).low;
    const std::string executable = read_link("exe");
    lacks_executable_ = executable.empty();
    info_.kind = classify_program(executable);
    info_.launcher = find_launcher_program(info_.stat.command, info_.arguments);
    // A site's `mpirun` can be a script that runs the real one.
    if (info_.kind == ProgramKind::kWrapper) info_.launcher.reset();
    info_.environ_address = info_.environment_digest = info_.searched_virtual_bytes = 0;
    info_.library = CommunicationLibrary::kNone;
    if (const std::string link = read_link("ns/net"); !link.empty())
      info_.network_namespace = parse_leading_number(link.substr(link.find('[') + 1));
    return read_initial_environment().map([this] { set_initial_claims(*initial_environment_); });
  }

  Status read_initial_environment() {
    if (initial_environment_) return {};
    return read_file("environ").map([this](std::string text) { initial_environment_ = std::move(text); });
  }

  void set_initial_claims(std::string_view environment) {
    EnvironmentClaims parsed = parse_rank_claims(environment, node_name_);
    // Otherwise the process has overwritten or dropped its variables, which does not change its rank.
    if (parsed.claims.empty() && info_.has_claims()) return;
    info_.initial_claims = std::move(parsed.claims);
    info_.added_claims.clear();
    info_.slurm_job = std::move(parsed.slurm_job);
  }

  Status read_loader_state() {
    auto file = RemoteMemory::open(process_, thread_id_);
    if (!file && !is_denied(file.error())) return forward_error(file);
    // Yama can deny `mem` where it allows `environ` and `maps`.
    if (!file) {
      if (is_library_search_due())
        info_.library = find_mapped_communication_library(read_file("maps").value_or(""));
      return {};
    }
    RemoteMemory& memory = *file;
    const auto read_auxiliary_vector = [this] { return read_file("auxv").value_or(""); };
    if (info_.environ_address == 0)
      info_.environ_address = find_environ_address(memory, read_auxiliary_vector());
    if (Status status = read_added_claims(memory); !status) return status;
    if (is_library_search_due()) info_.library = find_communication_library(memory, read_auxiliary_vector());
    if (can_be_indirect_wrapper())
      info_.child_wait = std::max(info_.child_wait, find_indirect_child_wait(process_, thread_id_, memory));
    return {};
  }

  Status read_added_claims(unwind::Memory& memory) {
    const auto addresses = read_variable_addresses(memory, info_.environ_address);
    if (!addresses) return {};
    // setenv stores each new value at a new address.
    const uint64_t digest = compute_digest({reinterpret_cast<const char*>(addresses->data()),
                                            addresses->size() * sizeof(uint64_t)})
                                .low;
    if (digest == info_.environment_digest) return {};
    return read_initial_environment().map([&] {
      info_.environment_digest = digest;
      const std::string environment =
          read_variables(memory, *addresses, *initial_environment_, info_.stat.environment_address);
      if (environment != *initial_environment_) add_live_claims(environment, *initial_environment_);
    });
  }

  void add_live_claims(std::string_view environment, std::string_view initial_environment) {
    // setproctitle copies the variables, and overwrites the originals with the title and padding.
    const bool is_overwritten =
        initial_environment.find('=') == std::string_view::npos && !initial_environment.empty();
    if (is_overwritten && !info_.has_claims()) return set_initial_claims(environment);
    EnvironmentClaims parsed = parse_rank_claims(environment, node_name_);
    std::erase_if(parsed.claims, [&](const RankClaim& claim) {
      return std::ranges::count(info_.initial_claims, claim) != 0;
    });
    if (!parsed.claims.empty()) info_.added_claims = std::move(parsed.claims);
    if (info_.slurm_job.empty()) info_.slurm_job = std::move(parsed.slurm_job);
  }

  void read_wait_state() {
    info_.child_wait = read_child_wait(process_, thread_id_);
    const std::string output = read_link("fd/1");
    info_.output_channel = output.starts_with("pipe:") || output.starts_with("/dev/pts/") ? output : "";
  }

  const Process& process_;
  std::string_view node_name_;
  const std::function<void(const ProcessInfo&)>& publish_;
  pid_t thread_id_;
  bool lacks_executable_ = false;
  ProcessInfo info_;
  std::optional<std::string> initial_environment_;
};

}  // namespace

ProcessInfoPointer read_basic_info(pid_t pid, Access access) {
  const auto status = read_file(fmt::format("/proc/{}/status", pid));
  if (!status) return nullptr;
  const auto get_pid = [&](std::string_view name) {
    return static_cast<pid_t>(parse_leading_number(find_field(*status, name).value_or("")));
  };
  ProcessInfo info{.pid = pid, .access = access};
  info.stat.command = find_field(*status, "Name").value_or("");
  info.stat.parent_pid = get_pid("PPid");
  info.stat.session_id = get_pid("NSsid");
  info.launcher = find_launcher_program(info.stat.command, {});
  return std::make_shared<const ProcessInfo>(std::move(info));
}

Status probe_process(pid_t pid, const ProcessInfoPointer& previous, std::string_view node_name,
                     const std::function<void(const ProcessInfo&)>& publish) {
  return Process::open(pid).and_then([&](const ProcessPointer& process) {
    Status status;
    wait_until(kExecTimeout, [&] {
      ProcessProbe probe(*process, node_name, publish);
      status = probe.collect_info(previous);
      return !status || !probe.is_in_exec();
    });
    return status;
  });
}

}  // namespace tgfs::process
