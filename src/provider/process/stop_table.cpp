#include "provider/process/stop_table.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/common/codec.h"
#include "base/common/digest.h"
#include "base/common/event_log.h"
#include "provider/process/polling.h"
#include "provider/process/stopped_wrappers.h"

namespace tgfs::process {
namespace {

using Kind = StopEvent::Kind;

// Only share_stop_table changes it. Blocked threads may outlive static destructors.
std::vector<std::string>& get_directories() {
  static auto* const directories = new std::vector<std::string>{"/tmp", "/dev/shm"};
  return *directories;
}

struct StoredHolder {
  uint64_t session = 0;
  uint64_t server = 0;
  uint64_t owner = 0;
  uint64_t expiry = 0;  // Of the monotonic clock, which all processes share.

  TGFS_FIELDS(session, server, owner, expiry)
};

struct StoredRow {
  StopPhase phase = StopPhase::kSignaled;
  std::vector<StoredHolder> holders;
  uint32_t thread_id = 0;   // Has last got SIGSTOP.
  uint32_t sender_pid = 0;  // Has sent that signal.
  std::string path;
  uint64_t confirmation_time = 0;
  bool had_stopped_parent = false;  // Before the first holder. That parent's stop is then not a wrapper's.

  TGFS_FIELDS(phase, holders, thread_id, sender_pid, path, confirmation_time, had_stopped_parent)

  StopEntry get_entry() const {
    StopEntry entry{.phase = phase, .confirmation_time = TimePoint(Duration(confirmation_time))};
    for (const auto& [session, server, owner, expiry] : holders)
      entry.holders.push_back({session, server, owner, TimePoint(Duration(expiry))});
    return entry;
  }

  void set_entry(const StopEntry& entry) {
    phase = entry.phase;
    confirmation_time = entry.confirmation_time.time_since_epoch().count();
    holders.clear();
    for (const auto& [session, server, owner, expiry] : entry.holders)
      holders.push_back({session, server, owner, static_cast<uint64_t>(expiry.time_since_epoch().count())});
  }
};

// A process key is unique only within one boot and PID namespace. TMPDIR is ignored, because sessions may
// differ in it.
Result<std::string> get_name_prefix() {
  static std::atomic<uint64_t> host_digest = 0;
  if (host_digest == 0) {
    const auto boot_id = read_file("/proc/sys/kernel/random/boot_id");
    if (!boot_id && boot_id.error().code != ENOENT) return forward_error(boot_id);
    struct stat status {};
    stat("/proc/self/ns/pid", &status);
    host_digest = compute_digest(fmt::format("{} {}", boot_id.value_or(""), status.st_ino)).low;
  }
  return fmt::format("tgfs-stopped-{}-{:x}-", geteuid(), host_digest.load());
}

FileDescriptor open_private_file(const std::string& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_private = file && fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                          status.st_uid == geteuid() && status.st_nlink == 1 &&
                          (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  if (file && !is_private) errno = EACCES;
  return is_private ? std::move(file) : FileDescriptor();
}

// A row has a copy in each of `get_directories`, because any can be private to a service, cleaned, full or
// read-only. The one with the highest version counts. A copy is overwritten in place with one call, which
// needs no space on a full file system unless the row grows by a block. Its first line is the row's size and
// version.
class RowFile {
 public:
  static Result<RowFile> load(uint64_t key) {
    const auto prefix = get_name_prefix();
    if (!prefix) return forward_error(prefix);
    RowFile file;
    for (const std::string& directory : get_directories()) {
      Copy& copy = file.copies_.emplace_back(Copy{fmt::format("{}/{}{}", directory, *prefix, key)});
      const FileDescriptor descriptor = open_private_file(copy.path, O_RDONLY);
      if (!descriptor && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
        return make_system_error(copy.path);
      if (!descriptor) continue;
      copy.exists = true;
      std::array<char, 4096> buffer;
      std::string bytes;
      for (ssize_t size = buffer.size(); std::cmp_equal(size, buffer.size());) {
        size = ::read(descriptor.get(), buffer.data(), buffer.size());
        bytes.append(buffer.data(), std::max<ssize_t>(size, 0));
      }
      const size_t start = bytes.find('\n');
      if (start == std::string::npos) continue;
      const std::string_view line(bytes.data(), start);
      copy.version = parse_leading_number(line.substr(line.find(' ') + 1));
      if (copy.version <= file.version_) continue;
      file.version_ = copy.version;
      file.bytes_ = bytes.substr(start + 1, parse_leading_number(bytes));
    }
    return file;
  }

  // A crash can leave an empty file, but only before the first signal.
  StoredRow get_row() const { return decode_value<StoredRow>(bytes_).value_or(StoredRow()); }

  Status save_row(const StoredRow& row) {
    if (row.holders.empty()) {
      for (const Copy& copy : copies_) {
        if (copy.exists) unlink(copy.path.c_str());
      }
      return {};
    }
    const std::string bytes = encode_value(row);
    // The time exceeds the version of a copy that this process does not see.
    const uint64_t time = std::chrono::system_clock::now().time_since_epoch().count();
    const uint64_t version = bytes == bytes_ ? version_ : std::max(version_ + 1, time);
    const std::string text = fmt::format("{} {}\n{}", bytes.size(), version, bytes);
    Status first_status;
    bool is_saved = false;
    for (const Copy& copy : copies_) {
      const Status status = copy.version == version ? Status() : write_copy(copy, text);
      is_saved |= status.has_value();
      if (first_status) first_status = status;
    }
    return is_saved ? Status() : first_status;
  }

 private:
  struct Copy {
    std::string path;
    bool exists = false;
    uint64_t version = 0;
  };

  static Status write_copy(const Copy& copy, const std::string& text) {
    const FileDescriptor file =
        open_private_file(copy.path, copy.exists ? O_WRONLY : O_WRONLY | O_CREAT | O_EXCL);
    const auto size = static_cast<ssize_t>(text.size());
    // A short write would damage the previous row.
    constexpr ssize_t kMinBlockSize = 1024;
    if (file && size > kMinBlockSize) errno = posix_fallocate(file.get(), 0, size);
    if (file && (size <= kMinBlockSize || errno == 0) && pwrite(file.get(), text.data(), size, 0) == size)
      return {};
    Status status = make_system_error("cannot record the stop in " + copy.path);
    if (file && !copy.exists) unlink(copy.path.c_str());
    return status;
  }

  std::vector<Copy> copies_;
  uint64_t version_ = 0;
  std::string bytes_;
};

// The lock is on the process's directory in /proc, so it ends with a crash. Other users cannot open `fd`. Nor
// can the owner of a process that is not dumpable.
FileDescriptor lock_row(const Process& process, TimePoint deadline) {
  FileDescriptor file(openat(process.get_directory(), "fd", O_RDONLY | O_CLOEXEC));
  if (!file && errno == EACCES) file.reset(openat(process.get_directory(), ".", O_RDONLY | O_CLOEXEC));
  if (file) wait_until(deadline - Clock::now(), [&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; });
  return file;
}

// Returns the status of the thread that has last got SIGSTOP. Without one, or after its exit, returns that of
// the main thread without its own pending signals.
Result<ThreadStatus> read_signaled_status(const Process& process, const StoredRow& row, bool may_lock) {
  const auto read_status = may_lock ? read_thread_status : read_thread_status_without_mutex;
  if (row.thread_id != 0) {
    auto status = read_status(process, static_cast<pid_t>(row.thread_id));
    if (status || status.error().code != ESRCH) return status;
  }
  auto status = read_status(process, process.get_pid());
  if (status) status->pending_signals = 0;
  return status;
}

bool has_stop_signal(uint64_t signals) { return (signals & get_signal_bit(SIGSTOP)) != 0; }

// One in an uninterruptible sleep would not stop the other threads.
bool takes_signals(const ThreadStatus& status) {
  return std::string_view("RSTt").find(status.state) != std::string_view::npos;
}

bool has_uninterruptible_thread(const Process& process) {
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t thread_id) {
    const auto status = read_thread_status(process, thread_id);
    return status && !status->has_exited() && !takes_signals(*status);
  });
}

bool has_thread_with_stop_signal(const Process& process) {
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t thread_id) {
    return has_stop_signal(read_thread_status(process, thread_id).value_or(ThreadStatus()).pending_signals);
  });
}

// The rows in which this process's session is a holder, in case a cleanup of /tmp removes their files.
class RowCopies {
 public:
  static RowCopies& get_instance() {
    static auto* const copies = new RowCopies();  // Blocked threads may outlive static destructors.
    return *copies;
  }

  // A `session` of 0 is that of the previous call for `key`.
  void update_row(uint64_t key, uint64_t session, const StoredRow& row) {
    const std::lock_guard lock(mutex_);
    const auto previous = rows_.extract(key);
    if (session == 0 && previous) session = previous.mapped().first;
    if (std::ranges::count(row.holders, session, &StoredHolder::session) > 0) rows_[key] = {session, row};
  }

  StoredRow find_row(uint64_t key) {
    const std::lock_guard lock(mutex_);
    const auto position = rows_.find(key);
    return position == rows_.end() ? StoredRow() : position->second.second;
  }

  void add_missing_rows(std::map<uint64_t, StoredRow>& rows) {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, copy] : rows_) rows.try_emplace(key, copy.second);
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::pair<uint64_t, StoredRow>> rows_;  // By key, with the session.
};

// Returns an empty row unless the marker shows that the stop of a copied row has lasted.
StoredRow select_lasting_row(const Process& process, StoredRow row, bool may_lock) {
  if (row.holders.empty()) return {};
  const auto status = read_signaled_status(process, row, may_lock);
  return status && has_stop_signal(status->pending_signals) ? row : StoredRow();
}

// Sets `thread` as read_signaled_status. Its SIGSTOP was the same before and after the state was read.
Result<StopObservation> observe_process(const Process& process, const StoredRow& row,
                                        const TableRequest& request, ThreadStatus& thread) {
  constexpr int kMaxAttemptCount = 4;
  const Kind kind = request.event.kind;
  const auto has_own_signal = [&] { return has_stop_signal(thread.pending_signals); };
  std::optional<StopState> state;
  bool is_traced = false;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    // A new row has no signal to compare.
    if (attempt > 0 || kind != Kind::kHold || row.thread_id != 0 || !request.read_state) {
      const auto current = read_signaled_status(process, row, /*may_lock=*/request.read_state != nullptr);
      if (!current) return forward_error(current);
      const ThreadStatus previous = std::exchange(thread, *current);
      const bool is_unchanged = state && has_stop_signal(previous.pending_signals) == has_own_signal();
      is_traced = thread.tracer_id != 0 || (is_unchanged && previous.tracer_id != 0);
      if (is_unchanged) break;
    }
    const bool needs_state = kind == Kind::kHold || request.event.policy == StopPolicy::kLeaveStopped;
    const bool is_proven = row.phase == StopPhase::kMarked && has_own_signal();
    if (!request.read_state || (!needs_state && (is_proven || row.holders.empty()))) break;
    const Result<StopState> new_state = request.read_state(process);
    // The end of a stop does not depend on a readable state.
    if (!new_state && (kind == Kind::kHold || kind == Kind::kRenew)) return forward_error(new_state);
    if (!new_state) break;
    state = *new_state;
  }
  return StopObservation{
      .state = state,
      .is_traced = is_traced,
      .has_own_signal = has_own_signal(),
      .has_foreign_stop = has_stop_signal(thread.shared_pending_signals),
      .has_pending_resume = (thread.shared_pending_signals & get_signal_bit(SIGCONT)) != 0,
      .is_sender_alive = row.sender_pid != 0 && kill(static_cast<pid_t>(row.sender_pid), 0) == 0};
}

// Prefers the main thread. `thread` is from read_signaled_status for `row`.
pid_t choose_thread(const Process& process, const StoredRow& row, const ThreadStatus& thread) {
  const pid_t pid = process.get_pid();
  if ((row.thread_id == 0 || std::cmp_equal(row.thread_id, pid)) && takes_signals(thread)) return pid;
  const std::vector<pid_t> thread_ids = process.list_threads().value_or(std::vector{pid});
  const auto thread_id = std::ranges::find_if(thread_ids, [&](pid_t id) {
    return read_thread_status(process, id).map(takes_signals).value_or(false);
  });
  if (thread_id != thread_ids.end()) return *thread_id;
  return thread_ids.empty() ? pid : thread_ids.back();
}

// SIGCONT also discards the other stop signals, which may have a handler.
Status resume_process(const Process& process, const StoredRow& row, uint64_t pending_signals) {
  return (row.had_stopped_parent ? process.send_signal(SIGCONT) : resume_with_wrappers(process)).map([&] {
    for (const int number : {SIGTSTP, SIGTTIN, SIGTTOU}) {
      if ((pending_signals & get_signal_bit(number)) != 0) process.try_send_signal(number);
    }
  });
}

// A failure with ESRCH leaves the process running, and the next kHold chooses another thread.
Status stop_thread(const Process& process, pid_t thread_id) {
  if (!process.has_thread(thread_id) || syscall(SYS_tgkill, process.get_pid(), thread_id, SIGSTOP) == 0 ||
      errno == ESRCH)
    return {};
  return make_system_error("cannot send SIGSTOP");
}

Result<std::map<uint64_t, StoredRow>> load_rows() {
  const auto prefix = get_name_prefix();
  if (!prefix) return forward_error(prefix);
  std::map<uint64_t, StoredRow> rows;
  for (const std::string& directory : get_directories()) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (!name.starts_with(*prefix)) continue;
      const uint64_t key = parse_leading_number(name.substr(prefix->size()));
      const auto file = RowFile::load(key);
      if (!file) return forward_error(file);
      rows[key] = file->get_row();
    }
    if (error.value() == EMFILE) return make_error(EMFILE, "cannot list {}: {}", directory, error.message());
  }
  RowCopies::get_instance().add_missing_rows(rows);
  return rows;
}

// Returns the paths of the processes that the event has left unresolved.
Result<std::vector<std::string>> apply_to_session(uint64_t session, const StopEvent& event) {
  const auto keys = list_stopped_processes(session);
  if (!keys) return forward_error(keys);
  const TableRequest request{event};
  std::vector<std::string> paths;
  Status status;
  for (const uint64_t key : *keys) {
    const auto result = Process::reopen(key).and_then(
        [&](const ProcessPointer& process) { return apply_table_request(*process, key, request); });
    if (!result && result.error().code != ESRCH) status = forward_error(result);
    if (result && result->is_unresolved) paths.push_back(result->path);
    if (result && result->signal == StopSignal::kContinue)
      log_event("resumed PID {} at shutdown", extract_pid(key));
  }
  return status.map([&] { return paths; });
}

}  // namespace

void share_stop_table(pid_t pid) {
  const std::string path = fmt::format("/proc/{}/root/tmp", pid);
  if (std::error_code error; std::filesystem::equivalent(path, "/tmp", error)) return;
  // The descriptor outlasts `pid`. The path also serves the helper processes, which inherit none.
  if (const int descriptor = ::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC); descriptor >= 0)
    get_directories().push_back(fmt::format("/proc/{}/fd/{}", getpid(), descriptor));
}

uint64_t get_stop_session(std::string_view server_id) { return compute_digest(server_id).low; }

Result<TableResult> apply_table_request(const Process& process, uint64_t key, const TableRequest& request) {
  const FileDescriptor lock =
      request.is_dry_run ? FileDescriptor() : lock_row(process, request.lock_deadline);
  if (!lock && !request.is_dry_run && errno == EMFILE) return make_system_error("cannot lock the stop table");
  const TimePoint lock_time = Clock::now();
  if (request.is_applicable && !request.is_applicable())
    return make_error(EAGAIN, "the state of the process has changed");
  auto file = RowFile::load(key);
  if (!file) return forward_error(file);
  RowCopies* const copies = request.read_state ? &RowCopies::get_instance() : nullptr;
  StoredRow previous_row = file->get_row();
  if (previous_row.holders.empty() && (copies != nullptr || !request.row_copy.empty())) {
    previous_row = select_lasting_row(process,
                                      copies != nullptr
                                          ? copies->find_row(key)
                                          : decode_value<StoredRow>(request.row_copy).value_or(StoredRow()),
                                      /*may_lock=*/copies != nullptr);
  }
  ThreadStatus thread;
  auto observation = request.event.kind == Kind::kResume
                         ? StopObservation()
                         : observe_process(process, previous_row, request, thread);
  if (!observation) return forward_error(observation);
  const TimePoint now = Clock::now();
  if (request.event.is_repeated && request.event.caller.expiry <= now)
    observation->has_uninterruptible_thread = has_uninterruptible_thread(process);
  if (request.event.kind == Kind::kHold && previous_row.holders.empty() &&
      observation->state == StopState::kStopped)
    observation->has_other_marker = has_thread_with_stop_signal(process);
  TableResult result{compute_stop_transition(previous_row.get_entry(), *observation, request.event, now),
                     previous_row.get_entry(),
                     observation->state,
                     observation->has_own_signal,
                     static_cast<pid_t>(previous_row.thread_id),
                     request.path.empty() ? previous_row.path : request.path,
                     request.is_dry_run ? encode_value(previous_row) : ""};
  if (request.is_dry_run) return result;

  StoredRow row = previous_row;
  row.set_entry(result.entry);
  row.path = result.path;
  if (previous_row.holders.empty())
    row.had_stopped_parent = result.signal == StopSignal::kStopThread && has_stopped_parent(process);
  if (result.signal == StopSignal::kStopThread) {
    row.thread_id = result.signaled_thread_id =
        request.hit_thread_id != 0 ? request.hit_thread_id : choose_thread(process, previous_row, thread);
    row.sender_pid = getpid();
  }
  Status status;
  if (result.signal == StopSignal::kContinue && request.prepare_resume) request.prepare_resume();
  if (result.signal == StopSignal::kContinue)
    status = resume_process(process, previous_row, thread.shared_pending_signals);
  if (result.signal == StopSignal::kStopProcess) status = process.send_signal(SIGSTOP);
  if (status) status = file->save_row(row);
  if (status && copies != nullptr) copies->update_row(key, request.event.caller.session, row);
  if (!status || result.signal != StopSignal::kStopThread) return status.map([&] { return result; });

  if (request.prepare_stop) request.prepare_stop(result.entry);
  status = stop_thread(process, static_cast<pid_t>(row.thread_id));
  if (!status)
    std::ignore = RowFile::load(key).and_then([&](RowFile&& saved) { return saved.save_row(previous_row); });
  // If this process was paused before the signal, another one may have ended the stop without the lock.
  if (Clock::now() - lock_time > kRowLockTimeout / 4 &&
      RowFile::load(key).map([](const RowFile& saved) { return saved.get_row().holders.empty(); }) == true)
    process.try_send_signal(SIGCONT);
  return status.map([&] { return result; });
}

void remove_stop_row(uint64_t key) {
  RowCopies::get_instance().update_row(key, 0, {});
  std::ignore = RowFile::load(key).and_then([](RowFile&& file) { return file.save_row({}); });
}

Result<std::vector<uint64_t>> list_stopped_processes(uint64_t session) {
  return load_rows().map([&](const auto& rows) {
    std::vector<uint64_t> keys;
    for (const auto& [key, row] : rows) {
      const bool is_selected = std::ranges::count(row.holders, session, &StoredHolder::session) > 0;
      // Another session's process may be in a hung execve, which would block a read of its key.
      const auto process = is_selected ? Process::reopen(key)
                                       : Result<ProcessPointer>(Process::open_directory(extract_pid(key)));
      if (!process && process.error().code == ESRCH) {
        remove_stop_row(key);
      } else if (is_selected) {
        keys.push_back(key);
      }
    }
    return keys;
  });
}

std::optional<uint64_t> find_stop_session(uint64_t incarnation) {
  if (incarnation == 0) return std::nullopt;
  for (const auto& [key, row] : load_rows().value_or(std::map<uint64_t, StoredRow>())) {
    const auto holder = std::ranges::find(row.holders, incarnation, &StoredHolder::server);
    if (holder != row.holders.end()) return holder->session;
  }
  return std::nullopt;
}

Status adopt_stops(uint64_t previous_session, const StopHolder& successor) {
  return apply_to_session(previous_session,
                          {.kind = Kind::kAdopt, .caller = successor, .previous_session = previous_session})
      .map([](const auto& /*paths*/) {});
}

Result<std::vector<std::string>> end_session_stops(const StopHolder& caller, StopPolicy policy) {
  return apply_to_session(caller.session, {.kind = Kind::kEndSession, .caller = caller, .policy = policy});
}

}  // namespace tgfs::process
