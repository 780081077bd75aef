#include "provider/process/stop_hold.h"

#include <sys/file.h>

#include "provider/process/capture/thread_state.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// Each successive stop of a process has a range of this size. A hold is a read lock from the start of the
// range, with one byte for each millisecond of the monotonic clock up to its expiry.
constexpr off_t kRangeSize = off_t{1} << 40U;
constexpr TimePoint kFinalExpiry;  // Set by try_expire.

// Other users cannot open `fd`, and so cannot pose as holders. Nor can the owner of a process that is not
// dumpable.
FileDescriptor open_lock_file(const Process& process) {
  FileDescriptor file(openat(process.get_directory(), "fd", O_RDONLY | O_CLOEXEC));
  if (!file && errno == EACCES) file.reset(openat(process.get_directory(), ".", O_RDONLY | O_CLOEXEC));
  return file;
}

off_t convert_to_offset(TimePoint time) {
  return std::min<off_t>(time.time_since_epoch() / std::chrono::milliseconds(1), kRangeSize - 1);
}

// A `size` of 0 stands for all later bytes.
void set_lock(const FileDescriptor& file, int16_t type, off_t start, off_t size = 0) {
  struct flock range = {.l_type = type, .l_start = start, .l_len = size};
  fcntl(file.get(), F_OFD_SETLK, &range);
}

// Returns the start of one lock that another descriptor has in the range.
std::optional<off_t> find_lock(const FileDescriptor& file, off_t start, off_t size = 0) {
  struct flock range = {.l_type = F_WRLCK, .l_start = start, .l_len = size};
  if (fcntl(file.get(), F_OFD_GETLK, &range) != 0 || range.l_type == F_UNLCK || range.l_len == 0 ||
      range.l_len >= kRangeSize || range.l_start % kRangeSize != 0 ||
      range.l_start > INT64_MAX - 3 * kRangeSize)
    return std::nullopt;
  return range.l_start;
}

// Returns the signals that were sent to the process after it had stopped.
uint64_t read_later_signals(const Process& process, bool is_stop_confirmed) {
  const FileDescriptor file(openat(process.get_directory(), "status", O_RDONLY | O_CLOEXEC));
  std::array<char, size_t{32} << 10U> buffer;
  const std::string_view text(buffer.data(),
                              std::max<ssize_t>(read(file.get(), buffer.data(), buffer.size()), 0));
  constexpr std::string_view kField = "\nShdPnd:\t";
  const size_t position = text.find(kField);
  if (position == text.npos || (!is_stop_confirmed && text.find("\nState:\tT") == text.npos)) return 0;
  return parse_leading_number(text.substr(position + kField.size()), 16);
}

}  // namespace

std::optional<FileDescriptor> lock_stop_state(const Process& process, TimePoint deadline) {
  FileDescriptor file = open_lock_file(process);
  const auto try_lock = [&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK; };
  return wait_until(deadline - Clock::now(), try_lock) ? std::optional(std::move(file)) : std::nullopt;
}

bool StopHold::has_holder(const Process& process) {
  return find_lock(open_lock_file(process), 0).has_value();
}

Result<std::shared_ptr<StopHold>> StopHold::create(ProcessPointer process, Origin origin, TimePoint expiry) {
  auto hold = std::make_shared<StopHold>();
  hold->lock_file_ = open_lock_file(*process);
  if (!hold->lock_file_)
    return errno == ENOENT || errno == ESRCH ? make_exited_error()
                                             : make_system_error("cannot register the stop");
  hold->process_ = std::move(process);
  hold->has_own_pending_signal_ = origin == Origin::kRepeatedStop;
  off_t end_offset = 0;
  while (const auto start = find_lock(hold->lock_file_, end_offset)) end_offset = *start + kRangeSize;
  hold->start_offset_ = origin == Origin::kNewStop ? end_offset : std::max<off_t>(end_offset - kRangeSize, 0);
  hold->set_expiry(expiry);
  return hold;
}

bool StopHold::is_obsolete() const { return has_ended_ || find_lock(lock_file_, start_offset_ + kRangeSize); }

bool StopHold::try_expire(TimePoint time) {
  TimePoint expiry = expiry_;
  return expiry <= time && expiry_.compare_exchange_strong(expiry, kFinalExpiry);
}

bool StopHold::set_expiry(TimePoint expiry) {
  if (TimePoint previous = expiry_;
      previous == kFinalExpiry ||
      !expiry_.compare_exchange_strong(previous, std::max(expiry, kFinalExpiry + Duration(1))))
    return false;
  set_lock(lock_file_, F_RDLCK, start_offset_, convert_to_offset(expiry));
  set_lock(lock_file_, F_UNLCK, start_offset_ + convert_to_offset(expiry));
  return true;
}

bool StopHold::has_other_holder() const {
  return find_lock(lock_file_, start_offset_ + convert_to_offset(Clock::now()), 1).has_value();
}

bool StopHold::has_external_stop() const {
  return !has_own_pending_signal_ &&
         (read_later_signals(*process_, is_confirmed_) & get_signal_bit(SIGSTOP)) != 0;
}

bool StopHold::observe_other_holders() {
  const off_t last_offset = convert_to_offset(kNever) - 1;
  if (!find_lock(lock_file_, start_offset_ + std::min(convert_to_offset(expiry_), last_offset), 1))
    return false;
  if (find_lock(lock_file_, start_offset_ + last_offset, 1)) has_seen_permanent_holder_ = true;
  return true;
}

bool StopHold::end_hold() {
  if (has_ended_) return false;
  const uint64_t signals = has_own_pending_signal_ ? 0 : read_later_signals(*process_, is_confirmed_);
  const bool is_resumed = !is_obsolete() && !has_other_holder() && (signals & get_signal_bit(SIGSTOP)) == 0 &&
                          process_->try_send_signal(SIGCONT);
  // SIGCONT has discarded these.
  for (const int number : {SIGTSTP, SIGTTIN, SIGTTOU}) {
    if (is_resumed && (signals & get_signal_bit(number)) != 0) process_->try_send_signal(number);
  }
  has_ended_ = true;
  set_lock(lock_file_, F_UNLCK, 0);
  return is_resumed;
}

}  // namespace tgfs::process
