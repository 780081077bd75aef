#include "provider/process/stop_lease.h"

#include <csignal>

namespace tgfs::process {

Result<StopLease> create_stop_lease(const Process& process) {
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  const StopLease lease(new DescriptorPair(std::move(*pipe)), [](const DescriptorPair* ends) {
    for (const int descriptor : {ends->first.get(), ends->second.get()}) fcntl(descriptor, F_SETOWN, 0);
    delete ends;
  });
  // Closing one end of a pipe signals the owner of the other, and the kernel may close either end first.
  for (const int descriptor : {lease->first.get(), lease->second.get()}) {
    if (fcntl(descriptor, F_SETSIG, SIGCONT) != 0 || fcntl(descriptor, F_SETOWN, process.get_pid()) != 0 ||
        fcntl(descriptor, F_SETFL, O_ASYNC) != 0) {
      return errno == ESRCH ? make_exited_error() : make_system_error("cannot create a stop lease");
    }
  }
  // F_SETOWN pins the process that had the PID then, which is `process` if that still exists.
  if (const Status status = process.send_signal(0); !status) return forward_error(status);
  return lease;
}

}  // namespace tgfs::process
