#include "provider/process/identity/probe.h"

#include <algorithm>
#include <csignal>

#include "base/common/digest.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/identity/framework_ranks.h"
#include "provider/process/identity/loader_state.h"
#include "provider/process/identity/spawned_group.h"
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

// A wrapper exits with its program, which takes one of these.
constexpr auto kWaitFunctions =
    std::to_array<std::string_view>({"wait", "waitpid", "waitid", "wait3", "wait4", "system", "pclose"});

ProgramKind classify_program(std::string_view name) {
  if (std::ranges::count(kWrapperPrograms, name) != 0) return ProgramKind::kWrapper;
  return std::ranges::count(kUtilityPrograms, name) != 0 ? ProgramKind::kUtility : ProgramKind::kOther;
}

CommunicationLibrary classify_library(std::string_view name) {
  if (name.starts_with("libmpi")) return CommunicationLibrary::kMpi;
  for (const char* prefix : {"libtorch", "libnccl", "librccl", "libgloo", "libjax_common", "xla_extension"}) {
    if (name.starts_with(prefix)) return CommunicationLibrary::kOther;
  }
  return CommunicationLibrary::kNone;
}

// PyInstaller sets the first from version 6.10 on, and the second before.
bool is_bootloader_variable(std::string_view assignment) {
  return assignment == "_PYI_PARENT_PROCESS_LEVEL=0" || assignment.starts_with("_MEIPASS2=");
}

bool is_denied(const Error& error) { return error.code == EACCES || error.code == EPERM; }

bool has_same_program(const ProcessStat& earlier, const ProcessStat& later) {
  return earlier.environment_address == later.environment_address && earlier.is_forked == later.is_forked &&
         !later.is_exiting;
}

class ProcessProbe {
 public:
  ProcessProbe(const Process& process, std::string_view node_name, const InfoPublisher& publish)
      : process_(process), node_name_(node_name), publish_(publish) {}

  // Returns EAGAIN if an exec or the start of the exit overlaps with the call.
  Status collect_info(const ProcessInfoPointer& previous) {
    // This comes first, so that it shows every later exec.
    auto address_space = process_.open_file("pagemap");
    const auto stat = read_stat();
    if (!stat) return forward_error(stat);
    if (previous && previous->get_key() == process_.get_key()) info_ = *previous;
    const bool is_new_program = info_.access != Access::kReadable || info_.is_address_space_released() ||
                                !has_same_program(info_.stat, *stat) || info_.stat.command != stat->command;
    info_.stat = *stat;
    info_.address_space = nullptr;
    if (is_new_program) {
      info_.access = stat->is_exiting ? Access::kExiting : Access::kBlocked;
      info_.launcher = find_launcher_program(stat->command, info_.arguments);
    }
    publish_(info_);
    if (stat->is_exiting || (info_.launcher && !is_new_program)) return {};

    const Status status = read_memory(is_new_program);
    const auto final_stat = read_stat();
    if (!final_stat) return forward_error(final_stat);
    if (!has_same_program(*stat, *final_stat) || (!status && status.error().code == ESRCH))
      return make_error(EAGAIN, "the process changed its program");
    if (!status && !is_denied(status.error())) return status;
    if (!status) info_.access = Access::kNotDumpable;
    if (status && address_space && (info_.has_claims() || info_.launcher) && thread_id_ == info_.pid)
      info_.address_space = std::make_shared<const FileDescriptor>(std::move(*address_space));
    publish_(info_);
    return {};
  }

 private:
  Result<std::string> read_file(std::string_view name) const {
    return process_.read_thread_file(thread_id_, name);
  }
  std::string read_link(std::string_view name) const {
    return process_.read_link(fmt::format("task/{}/{}", thread_id_, name));
  }

  Result<ProcessStat> read_stat() {
    auto stat = process_.read_stat();
    // A process that is being reaped shows neither threads nor a parent.
    if (stat && stat->thread_count == 0) return make_exited_error();
    if (!stat || !stat->is_exiting || stat->thread_count == 1) return stat;
    // A main thread that has exited has no memory, so another thread stands in for it.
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
    if (info_.stat.environment_address == 0)
      return make_error(EAGAIN, "exec has not copied the variables yet");
    info_.access = Access::kReadable;
    // A shell points `environ` at the variables of its last command.
    if (info_.launcher || info_.kind != ProgramKind::kOther) return {};
    publish_(info_);
    return read_loader_state();
  }

  Status read_program() {
    auto command_line = read_file("cmdline");
    if (!command_line) return forward_error(command_line);
    const auto arguments = split_fields(*command_line, '\0');
    info_.arguments.assign(arguments.begin(), arguments.end());
    std::erase_if(*command_line, [](char character) { return is_digit(character) || character == '\0'; });
    info_.signature = compute_digest(*command_line).low;
    // A script's command is the script's name, but a process that is not dumpable hides its executable.
    std::string executable = read_link("exe");
    constexpr std::string_view kDeletedSuffix = " (deleted)";
    if (executable.ends_with(kDeletedSuffix)) executable.resize(executable.size() - kDeletedSuffix.size());
    info_.kind = classify_program(get_file_name(executable.empty() ? info_.stat.command : executable));
    info_.launcher = find_launcher_program(info_.stat.command, info_.arguments);
    // A site's `mpirun` can be a script that runs the real one.
    if (info_.kind == ProgramKind::kWrapper) info_.launcher.reset();
    info_.environ_address = info_.searched_virtual_bytes = info_.imports_virtual_bytes = 0;
    info_.can_await_child = true;
    info_.variable_addresses.clear();
    info_.library = CommunicationLibrary::kNone;
    if (const std::string link = read_link("ns/net"); !link.empty())
      info_.network_namespace = parse_leading_number(link.substr(link.find('[') + 1));
    return read_initial_environment().map([this] { set_initial_claims(initial_environment_); });
  }

  Status read_initial_environment() {
    if (!initial_environment_.empty()) return {};
    return read_file("environ").map([this](std::string text) { initial_environment_ = std::move(text); });
  }

  void set_initial_claims(std::string_view environment) {
    info_.is_started_by_bootloader =
        std::ranges::any_of(split_fields(environment, '\0'), is_bootloader_variable);
    EnvironmentClaims parsed = parse_rank_claims(environment, node_name_);
    // Otherwise the process has overwritten or dropped its variables, which does not change its rank.
    if (parsed.claims.empty() && info_.has_claims()) return;
    info_.initial_claims = std::move(parsed.claims);
    info_.added_claims.clear();
    info_.local_ranks = std::move(parsed.local_ranks);
    info_.slurm_job = std::move(parsed.slurm_job);
  }

  Status read_loader_state() {
    auto file = RemoteMemory::open(process_, thread_id_, PageAccess::kDirect);
    if (!file && !is_denied(file.error())) return forward_error(file);
    if (file) memory_.emplace(std::move(*file));
    if (Status status = memory_ ? read_added_claims(*memory_) : Status(); !status) return status;
    if (memory_ && !info_.has_claims()) read_framework_claims(*memory_);
    if (!info_.has_claims()) return {};
    // Loading a library changes the size of the address space, and so does MPI_Init.
    if (std::exchange(info_.searched_virtual_bytes, info_.stat.virtual_bytes) != info_.stat.virtual_bytes) {
      if (info_.library == CommunicationLibrary::kNone) find_communication_library();
      if (memory_ && info_.library != CommunicationLibrary::kNone && info_.lacks_spawned_group_number()) {
        info_.spawned_group_number =
            read_spawned_group_number(*memory_, get_loader_state(*memory_), read_file("maps").value_or(""));
      }
    }
    // A kernel without CONFIG_PROC_CHILDREN has no file `children`.
    if (memory_ && info_.library == CommunicationLibrary::kNone &&
        (info_.stat.thread_count > 1 || read_file("children") != "") &&
        std::exchange(info_.imports_virtual_bytes, info_.stat.virtual_bytes) != info_.stat.virtual_bytes)
      info_.can_await_child = get_loader_state(*memory_).may_import(kWaitFunctions);
    return {};
  }

  // The initialization of a framework starts threads and allocates memory, and then sets its rank.
  void read_framework_claims(RemoteMemory& memory) {
    const uint64_t key = info_.stat.virtual_bytes + info_.stat.thread_count;
    if (std::exchange(info_.framework_search_key, key) != key) info_.framework_search_count = 0;
    if (info_.stat.thread_count == 1 || info_.framework_search_count == 2) return;
    ++info_.framework_search_count;
    const LoaderState& loader = get_loader_state(memory);
    bool has_jax = false;
    bool has_torch = false;
    loader.find_library([&](std::string_view path) {
      has_jax |= path.find("/jaxlib/") != std::string_view::npos;
      has_torch |= get_file_name(path).starts_with("libtorch");
      return false;
    });
    if ((!has_jax && !has_torch) || !read_initial_environment()) return;
    const std::string environment = read_variables(memory, info_.variable_addresses, initial_environment_,
                                                   info_.stat.environment_address);
    std::string variables = has_jax ? read_jax_variables(memory, loader) : "";
    if (variables.empty() && has_torch && environment.find("MASTER_PORT=") != std::string::npos)
      variables = read_torch_variables(memory, loader);
    if (!variables.empty()) set_initial_claims(variables + environment);
  }

  const LoaderState& get_loader_state(unwind::Memory& memory) {
    return loader_state_ ? *loader_state_ : loader_state_.emplace(memory, read_file("auxv").value_or(""));
  }

  void find_communication_library() {
    const auto set_library = [this](std::string_view path) {
      info_.library = classify_library(get_file_name(path));
      return info_.library != CommunicationLibrary::kNone;
    };
    if (memory_) {
      get_loader_state(*memory_).find_library(set_library);
    } else if (const auto maps = read_file("maps")) {  // Yama can deny `mem` where it allows this.
      std::ranges::any_of(split_fields(*maps, '\n'), set_library);
    }
  }

  Status read_added_claims(unwind::Memory& memory) {
    if (info_.environ_address == 0) info_.environ_address = get_loader_state(memory).find_environ_address();
    // setenv stores each new value at a new address.
    const std::vector<uint64_t> addresses = read_variable_addresses(memory, info_.environ_address);
    if (addresses.empty() || addresses == info_.variable_addresses) return {};
    info_.variable_addresses = addresses;
    return read_initial_environment().map([&] {
      add_live_claims(
          read_variables(memory, addresses, initial_environment_, info_.stat.environment_address));
    });
  }

  void add_live_claims(std::string_view environment) {
    if (environment == initial_environment_) return;
    // setproctitle copies the variables, and overwrites the originals with the title and padding.
    const bool is_overwritten =
        initial_environment_.find('=') == std::string::npos && !initial_environment_.empty();
    if (is_overwritten && !info_.has_claims()) return set_initial_claims(environment);
    EnvironmentClaims parsed = parse_rank_claims(environment, node_name_);
    std::erase_if(parsed.claims, [&](const RankClaim& claim) {
      return std::ranges::count(info_.initial_claims, claim) != 0;
    });
    if (!parsed.claims.empty()) info_.added_claims = std::move(parsed.claims);
    if (info_.slurm_job.empty()) info_.slurm_job = std::move(parsed.slurm_job);
  }

  const Process& process_;
  std::string_view node_name_;
  const InfoPublisher& publish_;
  pid_t thread_id_ = process_.get_pid();
  ProcessInfo info_{.pid = process_.get_pid()};
  std::string initial_environment_;
  std::optional<RemoteMemory> memory_;
  std::optional<LoaderState> loader_state_;
};

}  // namespace

std::optional<ProcessInfo> read_basic_info(pid_t pid, Access access) {
  const auto status = read_file(fmt::format("/proc/{}/status", pid));
  if (!status) return std::nullopt;
  const auto get_pid = [&](std::string_view name) {
    return static_cast<pid_t>(parse_leading_number(find_field(*status, name).value_or("")));
  };
  ProcessInfo info{.pid = pid, .access = access};
  info.stat.command = find_field(*status, "Name").value_or("");
  info.stat.parent_pid = get_pid("PPid");
  info.stat.session_id = get_pid("NSsid");
  info.launcher = find_launcher_program(info.stat.command, {});
  return info;
}

std::optional<ProcessInfo> read_hidden_info(pid_t pid) {
  if (pid <= 0 || access(fmt::format("/proc/{}/status", pid).c_str(), F_OK) == 0) return std::nullopt;
  ProcessInfo info{.pid = pid, .access = kill(pid, 0) == 0 ? Access::kHidden : Access::kOtherUser};
  info.stat.command = "hidden by hidepid";
  info.stat.session_id = getsid(pid);
  if (info.stat.session_id < 0) return std::nullopt;
  return info;
}

Status probe_process(std::string_view node_name, pid_t pid, const ProcessInfoPointer& previous,
                     const InfoPublisher& publish) {
  return Process::open(pid).and_then([&](const ProcessPointer& process) {
    Status status;
    const auto try_probe = [&] {
      status = ProcessProbe(*process, node_name, publish).collect_info(previous);
      return status || status.error().code != EAGAIN;
    };
    // The first attempt may have waited for a CPU, so the timeout starts after it.
    return try_probe() || wait_until(kExecTimeout, try_probe) ? status : Status();
  });
}

}  // namespace tgfs::process
