#include "provider/process/stop_lease.h"

#include <csignal>

namespace tgfs::process {

Result<StopLease> StopLease::create(const Process& process, TimePoint expiry) {
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  StopLease lease(std::move(*pipe), expiry);
  // Closing one end of a pipe signals the owner of the other, and the kernel may close either end first.
  for (const int descriptor : {lease.pipe_.first.get(), lease.pipe_.second.get()}) {
    if (fcntl(descriptor, F_SETSIG, SIGCONT) != 0 || fcntl(descriptor, F_SETOWN, process.get_pid()) != 0 ||
        fcntl(descriptor, F_SETFL, O_ASYNC) != 0) {
      return errno == ESRCH ? make_exited_error() : make_system_error("cannot create a stop lease");
    }
  }
  // F_SETOWN pins the process that had the PID then, which is `process` if that still exists.
  if (const Status status = process.send_signal(0); !status) return forward_error(status);
  return lease;
}

StopLease::~StopLease() {
  for (const FileDescriptor* end : {&pipe_.first, &pipe_.second}) {
    if (*end) fcntl(end->get(), F_SETOWN, 0);
  }
}

}  // namespace tgfs::process
