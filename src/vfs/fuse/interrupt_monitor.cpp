#include "vfs/fuse/interrupt_monitor.h"

#include <csignal>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

// Job control, notifications and profiling timers wait for the reply, as they do during a read from a disk.
bool has_interrupting_signal(pid_t thread_id) {
  const Result<std::string> status = read_file(fmt::format("/proc/{}/status", thread_id));
  if (!status) return true;  // The thread is outside this PID namespace.
  const auto get_mask = [&](std::string_view name) {
    return parse_leading_number(find_field(*status, name).value_or(""), 16);
  };
  uint64_t pending_mask = (get_mask("SigPnd") | get_mask("ShdPnd")) & ~get_mask("SigBlk");
  for (const int number :
       {SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT, SIGCHLD, SIGURG, SIGWINCH, SIGPROF, SIGVTALRM}) {
    pending_mask &= ~(uint64_t{1} << (number - 1));
  }
  return pending_mask != 0;
}

}  // namespace

bool InterruptMonitor::Watch::release_request() {
  if (request == nullptr) return false;
  // libfuse keeps the pointer to this watch until the reply, which a further step of the request can defer
  // beyond the watch's destruction.
  fuse_req_interrupt_func(std::exchange(request, nullptr), nullptr, nullptr);
  return true;
}

std::shared_ptr<InterruptMonitor::Watch> InterruptMonitor::watch_request(fuse_req_t request) {
  auto watch = std::make_shared<Watch>();
  watch->monitor = this;
  watch->request = request;
  // Must not answer: for an earlier signal, fuse_req_interrupt_func calls it and then uses the request.
  const auto record_signal = [](fuse_req_t /*request*/, void* data) {
    Watch& signaled = *static_cast<Watch*>(data);
    signaled.monitor->signaled_watches_.push_back(signaled.shared_from_this());
    signaled.monitor->timer_->set_expiry(TimePoint());
  };
  fuse_req_interrupt_func(request, record_signal, watch.get());
  return watch;
}

void InterruptMonitor::check_requests() {
  std::erase_if(signaled_watches_, [](const std::shared_ptr<Watch>& watch) {
    if (watch->request != nullptr && has_interrupting_signal(fuse_req_ctx(watch->request)->pid))
      fuse_reply_err(std::exchange(watch->request, nullptr), EINTR);
    return watch->request == nullptr;
  });
  if (!signaled_watches_.empty()) timer_->set_expiry(Clock::now() + kPollInterval);
}

}  // namespace tgfs::fuse
