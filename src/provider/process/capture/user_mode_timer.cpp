#include "provider/process/capture/user_mode_timer.h"

#include <linux/capability.h>
#include <linux/perf_event.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <bit>
#include <utility>

#include "provider/arch/user_registers.h"

namespace tgfs::process {
namespace {

// Each period that ends in the kernel costs the thread an interrupt.
constexpr uint64_t kPeriodNanoseconds = 30'000;
constexpr uint64_t kProgressPeriodNanoseconds = 100'000;
// Ends the interrupts even if the node server is paused. The records fit in a page.
constexpr int kMaxProgressCount = 128;
constexpr uint32_t kStackBytes = 60 << 10;
constexpr size_t kRingBytes = 64 << 10;  // Holds one sample.

constexpr int64_t kMaxKeptTimerCount = 512;  // Each holds a descriptor and a ring.
constexpr Duration kIdleTimeout = std::chrono::minutes(1);

std::atomic<int64_t> kept_timer_count = 0;

FileDescriptor open_timer_event(pid_t thread_id, TimerUse use, bool includes_kernel) {
  perf_event_attr attributes{};
  attributes.size = PERF_ATTR_SIZE_VER3;
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.config = PERF_COUNT_SW_CPU_CLOCK;
  attributes.sample_period = use == TimerUse::kProgress ? kProgressPeriodNanoseconds : kPeriodNanoseconds;
  attributes.sample_type = PERF_SAMPLE_CPU;
  if (use == TimerUse::kSample) {
    attributes.sample_type |= PERF_SAMPLE_REGS_USER | PERF_SAMPLE_STACK_USER;
    attributes.sample_regs_user = arch::get_sampled_register_mask();
    attributes.sample_stack_user = kStackBytes;
  }
  attributes.disabled = 1;
  attributes.exclude_kernel = includes_kernel ? 0 : 1;
  attributes.exclude_hv = 1;
  return FileDescriptor(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
}

// That needs CAP_PERFMON, or a `kernel.perf_event_paranoid` below 2.
bool can_sample_kernel() {
  static const bool is_allowed =
      static_cast<bool>(open_timer_event(getpid(), TimerUse::kSample, /*includes_kernel=*/true));
  return is_allowed;
}

// The kernel exempts a process with CAP_IPC_LOCK in the initial user namespace, whose inode number is fixed.
bool has_locked_memory_limit(pid_t pid) {
  if (rlimit limit{}; prlimit(pid, RLIMIT_MEMLOCK, nullptr, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY)
    return false;
  constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, pid};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  struct stat status {};
  return syscall(SYS_capget, &header, capabilities.data()) != 0 ||
         (capabilities[0].effective & CAP_TO_MASK(CAP_IPC_LOCK)) == 0 ||
         stat(format_short_path("/proc/{}/ns/user", pid).data(), &status) != 0 ||
         status.st_ino != kInitialUserNamespace;
}

bool is_exempt_from_memory_limit(const Process& process) {
  static const bool is_server_exempt = !has_locked_memory_limit(getpid());
  return is_server_exempt && !has_locked_memory_limit(process.get_pid());
}

}  // namespace

int choose_ignored_signal(const ThreadStatus& status) {
  // Sending a job control signal discards others, even if it is ignored.
  constexpr uint64_t kUsableSignals = get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH) |
                                      get_signal_bit(SIGCHLD) | get_signal_bit(SIGPIPE) |
                                      get_signal_bit(SIGXFSZ);
  const uint64_t signals = kUsableSignals & status.get_discarded_signals() & ~status.blocked_signals;
  return (signals & get_signal_bit(SIGURG)) != 0 ? SIGURG : static_cast<int>(std::bit_width(signals));
}

Result<std::unique_ptr<UserModeTimer>> UserModeTimer::create(pid_t thread_id, TimerUse use) {
  FileDescriptor event = open_timer_event(thread_id, use, use == TimerUse::kSample && can_sample_kernel());
  const f_owner_ex owner{F_OWNER_TID, thread_id};
  if (event && fcntl(event.get(), F_SETOWN_EX, &owner) == 0)
    return std::make_unique<UserModeTimer>(std::move(event), use);
  if (errno == ESRCH || errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == EINTR)
    return make_system_error("perf_event_open");
  return nullptr;
}

size_t UserModeTimer::get_mapping_size() const {
  return getpagesize() + (use_ == TimerUse::kSample ? kRingBytes : getpagesize());
}

UserModeTimer::UserModeTimer(FileDescriptor event, TimerUse use) : event_(std::move(event)), use_(use) {
  void* mapping = mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE, MAP_SHARED, event_.get(), 0);
  if (mapping != MAP_FAILED) ring_ = static_cast<perf_event_mmap_page*>(mapping);
}

// SIGKILL can end a tracer at the return of either call, and its parent then calls this again.
void UserModeTimer::close_event() {
  if (ring_ != nullptr) munmap(std::exchange(ring_, nullptr), get_mapping_size());
  if (event_) close(event_.release());
}

bool UserModeTimer::has_thread_exited() const {
  pollfd request{event_.get(), 0};
  return poll(&request, 1, 0) > 0;
}

bool UserModeTimer::arm(int signal_number) {
  if (signal_number != signal_number_ &&
      (fcntl(event_.get(), F_SETSIG, signal_number) != 0 ||
       fcntl(event_.get(), F_SETFL, signal_number != 0 ? O_ASYNC : 0) != 0))
    return false;
  signal_number_ = signal_number;
  if (ring_ != nullptr) std::atomic_ref(ring_->data_tail) = std::atomic_ref(ring_->data_head).load();
  return ioctl(event_.get(), PERF_EVENT_IOC_REFRESH, use_ == TimerUse::kProgress ? kMaxProgressCount : 1) ==
         0;
}

bool UserModeTimer::cancel() {
  ioctl(event_.get(), PERF_EVENT_IOC_DISABLE, 0);
  return can_sample() && !has_fired();
}

uint64_t UserModeTimer::get_progress() const {
  // A record has a header and the CPU.
  return std::atomic_ref(ring_->data_head) / (sizeof(perf_event_header) + sizeof(uint64_t));
}

bool UserModeTimer::is_exhausted() const { return get_progress() >= kMaxProgressCount; }

std::optional<uint64_t> UserModeTimer::find_record() const {
  const auto* data = reinterpret_cast<const char*>(ring_) + ring_->data_offset;
  const uint64_t head = std::atomic_ref(ring_->data_head);
  for (uint64_t position = ring_->data_tail; position < head;) {
    const auto* header = reinterpret_cast<const perf_event_header*>(data + position % ring_->data_size);
    if (header->type == PERF_RECORD_SAMPLE) return position;
    position += header->size;
  }
  return std::nullopt;
}

std::optional<StackSample> UserModeTimer::find_sample() const {
  const std::optional<uint64_t> start = find_record();
  if (!start) return std::nullopt;
  const auto* data = reinterpret_cast<const char*>(ring_) + ring_->data_offset;
  // Records are aligned to words, so no word wraps around.
  const auto read_word = [data](uint64_t position) {
    return *reinterpret_cast<const uint64_t*>(data + position % kRingBytes);
  };
  uint64_t position = *start;
  const uint64_t end = position + std::bit_cast<perf_event_header>(read_word(position)).size;
  // The header, the CPU and the ABI precede the registers. Then follow the stack's capacity, its bytes and
  // its size.
  const auto cpu = static_cast<int>(read_word(position += sizeof(perf_event_header)));
  // An exiting thread has none.
  if (read_word(position += sizeof(uint64_t)) == PERF_SAMPLE_REGS_ABI_NONE) return std::nullopt;
  std::array<uint64_t, arch::kRegisterCount> values{};
  for (uint64_t& value : values) value = read_word(position += sizeof(uint64_t));
  const size_t offset = (position + 2 * sizeof(uint64_t)) % kRingBytes;
  const size_t size = std::min<uint64_t>(read_word(end - sizeof(uint64_t)), kStackBytes);
  const size_t first_size = std::min(size, kRingBytes - offset);
  return StackSample{arch::convert_sampled_registers(values),
                     std::move(std::string(data + offset, first_size).append(data, size - first_size)), cpu};
}

Result<std::unique_ptr<UserModeTimer>> TimerSlot::take_timer(const Process& process, pid_t thread_id,
                                                             TimerUse use) {
  if (is_refused_) return nullptr;
  if (auto kept = take_kept_timer(use); kept && !kept->has_thread_exited()) return kept;
  auto timer = UserModeTimer::create(thread_id, use);
  // perf_event_open takes no pidfd.
  if (!process.has_thread(thread_id)) return make_exited_error();
  is_refused_ = timer && !*timer;
  return timer;
}

void TimerSlot::close_timers() {
  for (const TimerUse use : {TimerUse::kSample, TimerUse::kSignal}) take_kept_timer(use);
}

std::unique_ptr<UserModeTimer> TimerSlot::take_kept_timer(TimerUse use) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<UserModeTimer>& timer = timers_[static_cast<size_t>(use)];
  if (timer) --kept_timer_count;
  return std::move(timer);
}

void TimerSlot::keep_timer(std::unique_ptr<UserModeTimer> timer, const Process& process) {
  static const int64_t max_count = std::min(kMaxKeptTimerCount, sysconf(_SC_OPEN_MAX) / 16);
  const std::lock_guard lock(mutex_);
  std::unique_ptr<UserModeTimer>& kept = timers_[static_cast<size_t>(timer->get_use())];
  if (kept || !timer->can_sample() || kept_timer_count >= max_count) return;
  if (!may_keep_timers_) may_keep_timers_ = is_exempt_from_memory_limit(process);
  if (!*may_keep_timers_) return;
  kept = std::move(timer);
  ++kept_timer_count;
  use_time_ = Clock::now();
}

void TimerSlot::release_idle_timers(const Process& process, TimePoint now) {
  std::unique_lock lock(mutex_);
  may_keep_timers_.reset();
  if (!timers_[0] && !timers_[1]) return;
  const bool is_idle = now - use_time_ >= kIdleTimeout;
  lock.unlock();
  if (is_idle || !is_exempt_from_memory_limit(process)) close_timers();
}

bool are_samples_limited_to_user_mode() { return prepare_user_mode_timers() && !can_sample_kernel(); }

bool prepare_user_mode_timers() {
  // The kernel keeps its scheduler hooks enabled as long as one event exists.
  static const int descriptor =
      open_timer_event(getpid(), TimerUse::kSample, /*includes_kernel=*/false).release();
  return descriptor >= 0;
}

}  // namespace tgfs::process
