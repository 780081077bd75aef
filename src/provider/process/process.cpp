#include "provider/process/process.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <filesystem>
#include <functional>
#include <thread>
#include <unordered_map>

namespace tgfs::process {
namespace {

constexpr std::array kThreadFileNames = {"status", "syscall", "schedstat"};  // By ThreadFile.

Error translate_error(const Error& error) {
  return error.code == ENOENT || error.code == ESRCH ? make_exited_error().value() : error;
}

// Unlike /proc/PID, this is the same inode in every mount of /proc.
FileDescriptor open_mark_file() { return FileDescriptor(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC)); }

// Returns the descriptor that holds the marks of all processes, or -1.
int get_shared_mark_file() {
  static std::atomic<int> descriptor = -1;
  if (descriptor >= 0) return descriptor;
  FileDescriptor file = open_mark_file();
  if (int previous = -1; descriptor.compare_exchange_strong(previous, file.get())) file.release();
  return descriptor;
}

// A wake-up mark is a lock on the PID namespace, which needs no file and ends with a crash. Each pair of a
// thread and a node server has one byte.
struct flock make_mark_range(int type, pid_t thread_id, pid_t first_server_pid, pid_t end_server_pid) {
  return {.l_type = static_cast<int16_t>(type),
          .l_start = (off_t{thread_id} << 32U) + first_server_pid,
          .l_len = end_server_pid - first_server_pid};
}

bool is_helper_command(std::string_view command) {
  return command == kTracerThreadName || command == kLeaseWatchdogName;
}

// Lets all opens of a process share its descriptors, so that a `resume` needs no new one for it.
class SharedProcesses {
 public:
  ProcessPointer find_process(uint64_t key) {
    const std::lock_guard lock(mutex_);
    const auto position = processes_.find(key);
    return position == processes_.end() ? nullptr : position->second.lock();
  }

  ProcessPointer add_process(ProcessPointer process) {
    const std::lock_guard lock(mutex_);
    if (processes_.size() >= cleanup_size_) {
      std::erase_if(processes_, [](const auto& entry) { return entry.second.expired(); });
      cleanup_size_ = 2 * processes_.size() + 1;
    }
    processes_[process->get_key()] = process;
    return process;
  }

 private:
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::weak_ptr<const Process>> processes_;  // By key.
  size_t cleanup_size_ = 0;
};

}  // namespace

bool is_presented_process(pid_t pid) {
  return is_owned_by_current_user(pid) &&
         !is_helper_command(trim_text(read_file(fmt::format("/proc/{}/comm", pid)).value_or("")));
}

Result<std::shared_ptr<Process>> Process::open_directory(pid_t pid) {
  auto process = std::make_shared<Process>();
  const std::string path = fmt::format("/proc/{}", pid);
  process->directory_.reset(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!process->directory_) return tl::unexpected(translate_error(make_system_error(path).value()));
  process->pid_ = pid;
  return process;
}

Result<ProcessPointer> Process::open(pid_t pid) {
  const auto process = open_directory(pid);
  if (!process) return forward_error(process);
  const auto stat = (*process)->read_stat();
  if (!stat) return forward_error(stat);
  if (stat->is_kernel_thread) return make_error(ESRCH, "PID {} is a kernel thread", pid);
  (*process)->key_ = make_process_key(pid, *stat);
  return *process;
}

Result<ProcessPointer> Process::reopen(uint64_t key, uint64_t inode) {
  static auto* const shared = new SharedProcesses();  // Blocked threads may outlive static destructors.
  if (ProcessPointer known = shared->find_process(key); known && !known->has_exited()) return known;
  const auto process = open_directory(extract_pid(key));
  if (!process) return forward_error(process);
  // The kernel also renumbers the directory of a live process, after evicting it from its cache.
  if (struct stat status{}; fstat((*process)->directory_.get(), &status) != 0 || status.st_ino != inode) {
    const auto current = open(extract_pid(key));
    if (current && (*current)->key_ != key) return make_exited_error();
    return current.map(std::bind_front(&SharedProcesses::add_process, shared));
  }
  (*process)->key_ = key;
  return shared->add_process(*process);
}

Process::~Process() {
  for (const pid_t thread_id : marked_thread_ids_) lock_wakeup_mark(thread_id, /*is_marked=*/false);
}

std::string Process::get_pinned_path(std::string_view name) const {
  return fmt::format("{}/{}", get_descriptor_path(directory_), name);
}

Result<FileDescriptor> Process::open_file(const std::string& name) const {
  FileDescriptor file(openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return tl::unexpected(translate_error(make_system_error(name).value()));
  return file;
}

Result<std::string> Process::read_file(const std::string& name) const {
  return tgfs::read_file(name, directory_.get()).map_error(translate_error);
}

Result<std::string> Process::read_thread_file(pid_t thread_id, std::string_view name) const {
  return read_file(fmt::format("task/{}/{}", thread_id, name));
}

Result<std::string> Process::read_thread_file(pid_t thread_id, ThreadFile file,
                                              PolledFile* polled_file) const {
  const auto index = static_cast<size_t>(file);
  if (thread_id == pid_) polled_file = &main_thread_files_[index];
  if (polled_file == nullptr) return read_thread_file(thread_id, kThreadFileNames[index]);
  return polled_file
      ->read_content(format_short_path("task/{}/{}", thread_id, kThreadFileNames[index]).data(),
                     directory_.get())
      .map_error(translate_error);
}

std::string_view Process::read_thread_file(pid_t thread_id, ThreadFile file, std::span<char> buffer) const {
  const auto index = static_cast<size_t>(file);
  const auto path = format_short_path("task/{}/{}", thread_id, kThreadFileNames[index]);
  PolledFile temporary_file;
  PolledFile& polled_file = thread_id == pid_ ? main_thread_files_[index] : temporary_file;
  const ssize_t size = polled_file.read_prefix(path.data(), directory_.get(), buffer);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

std::string Process::read_link(const std::string& name) const {
  std::array<char, PATH_MAX> target;
  return std::string(read_link(name.c_str(), target));
}

std::string_view Process::read_link(const char* name, std::span<char> buffer) const {
  const ssize_t size = readlinkat(directory_.get(), name, buffer.data(), buffer.size());
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

Result<ProcessStat> Process::read_stat() const {
  return stat_file_.read_content("stat", directory_.get())
      .map_error(translate_error)
      .and_then(parse_process_stat);
}

Result<std::vector<pid_t>> Process::list_threads() const {
  auto thread_ids = list_ids("task", directory_.get()).map_error(translate_error);
  // IDs below the PID were allocated after a wrap-around.
  if (thread_ids) {
    std::rotate(thread_ids->begin(), std::find(thread_ids->begin(), thread_ids->end(), pid_),
                thread_ids->end());
  }
  return thread_ids;
}

bool Process::has_thread(pid_t thread_id) const {
  return faccessat(directory_.get(), format_short_path("task/{}", thread_id).data(), F_OK, 0) == 0;
}

bool Process::set_as_signal_owner(int descriptor, int signal_number) const {
  if (fcntl(descriptor, F_SETSIG, signal_number) != 0 || fcntl(descriptor, F_SETOWN, pid_) != 0) return false;
  // F_SETOWN pins the process that had the PID then, which is this one if it still exists.
  if (!has_exited()) return kill(pid_, 0) == 0 && fcntl(descriptor, F_SETFL, O_ASYNC) == 0;
  errno = ESRCH;
  return false;
}

bool Process::try_send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, directory_.get(), signal_number, nullptr, 0) == 0) return true;
  // Before Linux 5.1, closing a pipe sends the signal, because `kill` could reach a later process with the
  // PID.
  std::array<int, 2> ends{};
  if (errno != ENOSYS || pipe2(ends.data(), O_CLOEXEC) != 0) return false;
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  return set_as_signal_owner(read_end.get(), signal_number);
}

Status Process::send_signal(int signal_number) const {
  if (try_send_signal(signal_number)) return {};
  return tl::unexpected(translate_error(make_system_error("cannot send the signal").value()));
}

bool Process::is_in_other_pid_namespace() const {
  std::error_code error;
  static const std::string own_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  if (!is_in_own_pid_namespace_) is_in_own_pid_namespace_ = read_link("ns/pid") == own_namespace;
  return !is_in_own_pid_namespace_;
}

void Process::lock_wakeup_mark(pid_t thread_id, bool is_marked) const {
  auto mark = make_mark_range(is_marked ? F_RDLCK : F_UNLCK, thread_id, server_pid_, server_pid_ + 1);
  fcntl(get_shared_mark_file(), F_OFD_SETLK, &mark);
}

void Process::adopt_wakeup_mark(pid_t thread_id) const {
  const std::lock_guard lock(mark_mutex_);
  marked_thread_ids_.insert(thread_id);
}

bool Process::has_wakeup_mark(pid_t thread_id) const {
  const FileDescriptor mark_file = open_mark_file();
  const auto has_mark = [&](pid_t first_server_pid, pid_t end_server_pid) {
    auto range = make_mark_range(F_WRLCK, thread_id, first_server_pid, end_server_pid);
    return fcntl(mark_file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
  };
  return has_mark(0, server_pid_) || has_mark(server_pid_ + 1, INT32_MAX);
}

bool Process::is_tgfs_daemon() const { return is_tgfs_daemon(trim_text(read_file("comm").value_or(""))); }

bool Process::is_tgfs_daemon(std::string_view command) const {
  if (pid_ == getpid() || command == kDaemonCommand || is_helper_command(command)) return true;
  if (!command.starts_with("tgfs")) return false;
  // These subcommands are the parents of daemons, or carry the calls of clients.
  constexpr std::array<std::string_view, 8> kSubcommands{"agent", "anchor", "forward", "gateway",
                                                         "login", "reap",   "share",   "tunnel"};
  const std::string command_line = read_file("cmdline").value_or("");
  const auto arguments = split_fields(command_line, '\0');
  return arguments.size() > 1 && std::ranges::count(kSubcommands, arguments[1]) > 0;
}

Result<Bytes> retry_after_exec(const Process& process, absl::FunctionRef<Result<Bytes>()> read) {
  constexpr int kMaxAttemptCount = 8;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    Result<Bytes> content = read();
    if (content || content.error().code != ESRCH) return content;
    const auto stat = process.read_stat();
    if (!stat || stat->is_zombie()) return make_exited_error();
    if (stat->state == 'Z')
      return make_error(ESRCH, "the main thread has exited; thread_stacks shows the others");
    // A process can stay in its exit for long, while it closes a file on a hung file system.
    if (stat->is_exiting) return make_error(ESRCH, "process is exiting");
    // One execve can outlast many attempts.
    if (attempt > 0 && attempt + 1 < kMaxAttemptCount)
      std::this_thread::sleep_for(std::chrono::microseconds(250 << attempt));
  }
  return make_error(EAGAIN, "the process called execve during each of {} attempts to read it",
                    kMaxAttemptCount);
}

}  // namespace tgfs::process
