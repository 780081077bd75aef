#include "tgfs/launch/exit_delivery.h"

#include <sys/prctl.h>

#include <csignal>

#include "base/common/child_process.h"
#include "base/sets/name_set.h"
#include "runtime/transport/tls_environment.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/exit_sender.h"

namespace tgfs {
namespace {

// Returns the daemons that were not reached.
Result<std::vector<DaemonIdentity>> run_exit_sender(std::span<const DaemonIdentity> daemons,
                                                    const SessionKey& key, StopPolicy stop_policy,
                                                    Duration timeout) {
  const auto tls_context = TlsContext::create(key);
  if (!tls_context) return forward_error(tls_context);
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  const auto environment = create_tls_environment(
      *loop, **tls_context, {.listen_address = SocketAddress::parse("127.0.0.1").value()});
  if (!environment) return forward_error(environment);
  ExitSender sender(**environment, daemons, stop_policy, timeout);
  (*environment)->start(sender, [&](const Status& /*status*/) { loop->stop(); });
  loop->run();
  return sender.get_unreached_daemons();
}

}  // namespace

Status start_background_retry(const std::vector<std::string>& names, Duration timeout,
                              const std::function<void()>& retry) {
  const Result<pid_t> pid = fork_child({.has_own_session = true});
  if (!pid) return forward_error(pid);
  if (*pid == 0) {
    prctl(PR_SET_NAME, "tgfs-down");
    std::signal(SIGTERM, SIG_DFL);
    closefrom(0);
    for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) open("/dev/null", O_RDWR);
    retry();
    _exit(EXIT_SUCCESS);
  }
  print_diagnostic(fmt::format("cannot reach {}; process {} keeps trying to end them for {}",
                               fold_names(names), *pid, format_duration(timeout)));
  return {};
}

Result<std::vector<DaemonIdentity>> deliver_exits(std::vector<DaemonIdentity> daemons, const SessionKey& key,
                                                  StopPolicy stop_policy, Duration timeout) {
  if (daemons.empty()) return daemons;
  // Relays come first, because each also ends its subtree.
  std::ranges::stable_sort(daemons, {}, &DaemonIdentity::role);
  auto unreached = run_exit_sender(daemons, key, stop_policy, kExitStallTimeout);
  if (!unreached || unreached->empty()) return unreached;
  std::vector<std::string> names;
  std::ranges::transform(*unreached, std::back_inserter(names), &DaemonIdentity::name);
  return start_background_retry(names, timeout,
                                [&] {
                                  std::ignore = chdir("/");
                                  std::ignore = run_exit_sender(*unreached, key, stop_policy, timeout);
                                })
      .and_then([&] { return unreached; });
}

}  // namespace tgfs
