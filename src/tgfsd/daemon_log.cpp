#include "tgfsd/daemon_log.h"

#include <absl/time/clock.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "base/common/text.h"

namespace tgfs {
namespace {

constexpr size_t kMaxMessageBytes = 1024;
// The writer collects events for this long after each write, and ends if there is none.
constexpr Duration kBatchInterval = std::chrono::milliseconds(20);
constexpr Duration kRetryInterval = std::chrono::seconds(1);

// Leaves alone a path that is no regular file, such as /dev/stderr.
void rotate_file(const std::string& path, size_t added_size) {
  struct stat output {};
  struct stat named {};
  if (path.empty() || fstat(STDERR_FILENO, &output) != 0 || output.st_size == 0 ||
      output.st_size + added_size <= kMaxLogBytes)
    return;
  if (lstat(path.c_str(), &named) == 0 && !S_ISREG(named.st_mode)) return;
  // Another daemon that shares the file may have rotated it already.
  if (named.st_ino == output.st_ino) rename(path.c_str(), (path + ".1").c_str());
  if (const auto file = open_log_file(path)) {
    dup2(file->get(), STDERR_FILENO);
  } else {
    std::ignore = ftruncate(STDERR_FILENO, 0);
  }
}

}  // namespace

std::string format_log_line(std::string_view daemon_name, std::string_view message) {
  const std::string time = absl::FormatTime(
      "%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(std::chrono::system_clock::now()), absl::UTCTimeZone());
  return escape_control_characters(
             fmt::format("{} {}[{}]: {}", time, daemon_name, getpid(), message.substr(0, kMaxMessageBytes))) +
         '\n';
}

Result<FileDescriptor> open_log_file(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return make_system_error("cannot open log file " + path);
  return file;
}

DaemonLog& DaemonLog::install(std::string daemon_name) {
  auto* log = new DaemonLog(std::move(daemon_name));
  event_log = log;
  return *log;
}

void DaemonLog::append_event(std::string_view message) {
  const std::string line = format_log_line(daemon_name_, message);
  const std::scoped_lock lock(mutex_);
  if (text_.size() + line.size() > kMaxLogBytes) text_.erase(0, text_.find('\n', kMaxLogBytes / 2) + 1);
  text_ += line;
  unwritten_size_ += line.size();
  start_writer();
}

std::string DaemonLog::get_text() {
  const std::scoped_lock lock(mutex_);
  return text_;
}

void DaemonLog::start_output(std::string path) {
  const std::scoped_lock lock(mutex_);
  output_path_ = std::move(path);
  start_writer();
}

bool DaemonLog::has_output() {
  const std::scoped_lock lock(mutex_);
  return output_path_.has_value();
}

void DaemonLog::flush_output(Duration timeout) {
  std::unique_lock lock(mutex_);
  is_flushing_ = true;
  has_changed_.notify_all();
  has_changed_.wait_for(lock, timeout, [this] { return !has_writer_; });
}

// The caller holds `mutex_`.
void DaemonLog::start_writer() {
  if (has_writer_ || !output_path_ || unwritten_size_ == 0) return;
  // The thread inherits the mask. It must not take a signal that the event loop reads from its signalfd.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  try {
    std::thread([this] { run_writer(); }).detach();
    has_writer_ = true;
  } catch (const std::system_error&) {  // At the thread limit, the next event tries again.
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void DaemonLog::run_writer() {
  std::unique_lock lock(mutex_);
  const std::string path = *output_path_;
  while (const size_t size = std::exchange(unwritten_size_, 0)) {
    std::string lines = text_.substr(text_.size() - std::min(size, text_.size()));
    const size_t text_size = lines.size();
    const bool is_last_attempt = is_flushing_;
    lock.unlock();
    if (size > lines.size())
      lines.insert(
          0, format_log_line(daemon_name_, fmt::format("dropped {} bytes of the log", size - lines.size())));
    rotate_file(path, lines.size());
    std::string_view remainder = lines;
    const Status status = write_all(STDERR_FILENO, remainder);
    lock.lock();
    // A full or failing disk can recover, so its lines are written again.
    const bool should_retry = !status && status.error().code != EPIPE && status.error().code != EBADF;
    if (should_retry) unwritten_size_ += remainder.size() >= text_size ? size : remainder.size();
    if (should_retry && is_last_attempt) break;
    has_changed_.wait_for(lock, should_retry ? kRetryInterval : kBatchInterval,
                          [this] { return is_flushing_; });
  }
  has_writer_ = false;
  has_changed_.notify_all();
}

}  // namespace tgfs
