#include "provider/process/breakpoints/hardware_breakpoint.h"

#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>

#include "provider/arch/abi.h"

namespace tgfs::process {
namespace {

size_t get_ring_size() { return size_t{2} * getpagesize(); }

FileDescriptor open_event(pid_t thread_id, uint64_t address, bool ends_at_exec) {
  perf_event_attr attributes{};
  attributes.size = PERF_ATTR_SIZE_VER3;
  attributes.type = PERF_TYPE_BREAKPOINT;
  attributes.bp_type = HW_BREAKPOINT_X;
  attributes.bp_addr = address;
  attributes.bp_len = arch::kHasLinkRegister ? HW_BREAKPOINT_LEN_4 : HW_BREAKPOINT_LEN_8;
  attributes.sample_period = 1;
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
  return HardwareBreakpoint(std::move(event));
}

HardwareBreakpoint::HardwareBreakpoint(HardwareBreakpoint&& other) noexcept
    : event_(std::move(other.event_)),
      ring_(std::exchange(other.ring_, nullptr)),
      hit_count_(other.hit_count_) {}

HardwareBreakpoint::~HardwareBreakpoint() {
  if (ring_ != nullptr) munmap(ring_, get_ring_size());
}

// The kernel overwrites a ring that is read-only, so it never fills up.
void HardwareBreakpoint::enable_polling() {
  void* mapping = mmap(nullptr, get_ring_size(), PROT_READ, MAP_SHARED, event_.get(), 0);
  if (mapping != MAP_FAILED) ring_ = mapping;
}

bool HardwareBreakpoint::take_hit() {
  uint64_t count = 0;
  return ::read(event_.get(), &count, sizeof count) == sizeof count &&
         std::exchange(hit_count_, count) != count;
}

void HardwareBreakpoint::enable() { ioctl(event_.get(), PERF_EVENT_IOC_ENABLE, 0); }

void HardwareBreakpoint::disable() { ioctl(event_.get(), PERF_EVENT_IOC_DISABLE, 0); }

}  // namespace tgfs::process
