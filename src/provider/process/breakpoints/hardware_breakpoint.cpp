#include "provider/process/breakpoints/hardware_breakpoint.h"

#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <bit>
#include <csignal>

#include "provider/arch/abi.h"

namespace tgfs::process {
namespace {

// PERF_REG_ARM64_X0 or PERF_REG_X86_DI
constexpr unsigned kFirstArgumentIndex = arch::kHasLinkRegister ? 0 : 5;

struct Counters {
  uint64_t hit_count;
  uint64_t cpu_time_ns;
};

struct SampleRecord {
  perf_event_header header;
  uint64_t time_ns;
  Counters counters;
  uint64_t abi;
  uint64_t first_argument;
};

size_t get_ring_size() { return size_t{2} * getpagesize(); }

FileDescriptor open_event(pid_t thread_id, uint64_t address, bool ends_at_exec) {
  perf_event_attr attributes{};
  attributes.size = PERF_ATTR_SIZE_VER3;
  attributes.type = PERF_TYPE_BREAKPOINT;
  attributes.bp_type = HW_BREAKPOINT_X;
  attributes.bp_addr = address;
  attributes.bp_len = arch::kHasLinkRegister ? HW_BREAKPOINT_LEN_4 : HW_BREAKPOINT_LEN_8;
  attributes.sample_period = 1;
  attributes.sample_type = PERF_SAMPLE_TIME | PERF_SAMPLE_READ | PERF_SAMPLE_REGS_USER;
  attributes.read_format = PERF_FORMAT_TOTAL_TIME_RUNNING;
  attributes.sample_regs_user = uint64_t{1} << kFirstArgumentIndex;
  attributes.use_clockid = 1;
  attributes.clockid = CLOCK_MONOTONIC;
  attributes.wakeup_events = 1;
  attributes.disabled = 1;
  attributes.exclude_kernel = 1;
  attributes.exclude_hv = 1;
  attributes.remove_on_exec = ends_at_exec ? 1 : 0;
  return FileDescriptor(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
}

tl::unexpected<Error> explain_refusal(int code) {
  switch (code) {
    case ESRCH:
      return make_error(ESRCH, "the thread has exited");
    case ENOSPC:
      return make_error(
          ENOSPC, "a thread has no free debug register; `clear` another breakpoint, or detach a debugger");
    case EMFILE:
    case ENFILE:
      return make_error(EMFILE, "a breakpoint needs a descriptor for each thread; raise `ulimit -n`");
    case EACCES:
    case EPERM:
    case ENOSYS:
      return make_error(EACCES,
                        "breakpoints need perf_event_open, which the kernel refuses for this process; set "
                        "kernel.perf_event_paranoid to 2 or less, and allow the call in a container");
    default:
      return make_error(ENOTSUP,
                        "this host has no hardware breakpoints ({}); use `stop_for`, or attach a debugger",
                        get_error_name(code));
  }
}

}  // namespace

Result<HardwareBreakpoint> HardwareBreakpoint::create(pid_t thread_id, uint64_t address,
                                                      std::pair<int, int> descriptors) {
  FileDescriptor opened = open_event(thread_id, address, /*ends_at_exec=*/true);
  if (!opened && errno == EINVAL) opened = open_event(thread_id, address, /*ends_at_exec=*/false);
  if (!opened) return explain_refusal(errno);
  FileDescriptor event(fcntl(opened.get(), F_DUPFD_CLOEXEC, descriptors.first));
  if (!event || event.get() >= descriptors.second) return explain_refusal(EMFILE);
  const f_owner_ex owner{F_OWNER_TID, thread_id};
  if (fcntl(event.get(), F_SETOWN_EX, &owner) != 0 || fcntl(event.get(), F_SETSIG, SIGSTOP) != 0 ||
      fcntl(event.get(), F_SETFL, O_ASYNC) != 0)
    return explain_refusal(errno);
  // The kernel overwrites a ring that is read-only, so it never fills up.
  void* ring = mmap(nullptr, get_ring_size(), PROT_READ, MAP_SHARED, event.get(), 0);
  if (ring != MAP_FAILED) return HardwareBreakpoint(std::move(event), ring);
  if (errno != EPERM && errno != ENOMEM) return explain_refusal(errno == ENODEV ? ESRCH : errno);
  return make_error(ENOMEM, "a breakpoint locks {} bytes for each thread; raise `ulimit -l`",
                    get_ring_size());
}

HardwareBreakpoint::HardwareBreakpoint(HardwareBreakpoint&& other) noexcept
    : event_(std::move(other.event_)),
      ring_(std::exchange(other.ring_, nullptr)),
      read_offset_(other.read_offset_) {}

HardwareBreakpoint::~HardwareBreakpoint() {
  if (ring_ != nullptr) munmap(ring_, get_ring_size());
}

bool HardwareBreakpoint::has_ended() const {
  pollfd request{event_.get(), 0};
  return poll(&request, 1, 0) > 0;
}

std::optional<BreakpointSample> HardwareBreakpoint::take_hit() {
  const auto* page = static_cast<const volatile perf_event_mmap_page*>(ring_);
  const uint64_t end_offset = page->data_head;
  if (std::exchange(read_offset_, end_offset) == end_offset) return std::nullopt;
  __sync_synchronize();
  // The event has no other records, since the kernel never throttles a breakpoint.
  const size_t page_size = getpagesize();
  std::array<char, sizeof(SampleRecord)> bytes{};
  for (size_t index = 0; index < bytes.size(); ++index)
    bytes[index] =
        static_cast<const char*>(ring_)[page_size + (end_offset - bytes.size() + index) % page_size];
  const auto record = std::bit_cast<SampleRecord>(bytes);
  Counters counters = record.counters;
  std::ignore = ::read(event_.get(), &counters, sizeof counters);
  using std::chrono::nanoseconds;
  return BreakpointSample{TimePoint(nanoseconds(record.time_ns)), record.first_argument,
                          nanoseconds(counters.cpu_time_ns - record.counters.cpu_time_ns)};
}

void HardwareBreakpoint::enable() { ioctl(event_.get(), PERF_EVENT_IOC_ENABLE, 0); }

void HardwareBreakpoint::disable() { ioctl(event_.get(), PERF_EVENT_IOC_DISABLE, 0); }

}  // namespace tgfs::process
