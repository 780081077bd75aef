#include "tgfs/launch/exit_delivery.h"

#include <sys/prctl.h>

#include <csignal>
#include <deque>
#include <map>

#include "base/common/child_process.h"
#include "base/sets/name_set.h"
#include "protocol/overlay/peer_table.h"
#include "runtime/transport/tls_environment.h"
#include "tgfs/command/command.h"

namespace tgfs {
namespace {

// Counts from the last confirmed exit, because thousands of healthy relays take longer in total.
constexpr Duration kStallTimeout = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::seconds(2);
constexpr size_t kMaxLinkCount = 512;

class ExitSender final : public StateMachine {
 public:
  ExitSender(Environment& environment, std::span<const DaemonIdentity> daemons, bool should_resume,
             Duration timeout)
      : environment_(environment),
        queue_(daemons.begin(), daemons.end()),
        should_resume_(should_resume),
        deadline_(environment.get_time() + timeout) {}

  void handle_message(LinkId /*link*/, std::string_view /*message*/) override {}

  void handle_link_closed(LinkId link, const Error& error) override {
    // The daemon is gone unless the failure is this host's or the network's.
    if (classify_link_error(error.code) != LinkFault::kNone) return;
    daemons_by_link_.erase(link);
    deadline_ = std::max(deadline_, environment_.get_time() + kStallTimeout);
    send_exits();
  }

  void advance_time() override {
    for (auto& [link, daemon] : std::exchange(daemons_by_link_, {})) {
      environment_.close_link(link);
      queue_.push_back(std::move(daemon));
    }
    if (environment_.get_time() >= deadline_) return environment_.request_exit({});
    environment_.set_wakeup(std::min(deadline_, environment_.get_time() + kRetryInterval));
    send_exits();
  }

  std::vector<DaemonIdentity> get_unreached_daemons() const { return {queue_.begin(), queue_.end()}; }

 private:
  void send_exits() {
    for (; !queue_.empty() && daemons_by_link_.size() < kMaxLinkCount; queue_.pop_front()) {
      const LinkId link = environment_.open_link(queue_.front().address);
      send_message(environment_, link, Exit{queue_.front().incarnation, should_resume_});
      daemons_by_link_[link] = std::move(queue_.front());
    }
    if (daemons_by_link_.empty()) environment_.request_exit({});
  }

  Environment& environment_;
  std::deque<DaemonIdentity> queue_;
  std::map<LinkId, DaemonIdentity> daemons_by_link_;
  bool should_resume_;
  TimePoint deadline_;
};

// Returns the daemons that were not reached.
Result<std::vector<DaemonIdentity>> run_exit_sender(std::span<const DaemonIdentity> daemons,
                                                    const SessionKey& key, bool should_resume,
                                                    Duration timeout) {
  const auto tls_context = TlsContext::create(key);
  if (!tls_context) return forward_error(tls_context);
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  const auto environment = create_tls_environment(
      *loop, **tls_context, {.listen_address = SocketAddress::parse("127.0.0.1").value()});
  if (!environment) return forward_error(environment);
  ExitSender sender(**environment, daemons, should_resume, timeout);
  (*environment)->start(sender, [&](const Status& /*status*/) { loop->stop(); });
  loop->run();
  return sender.get_unreached_daemons();
}

}  // namespace

Result<std::vector<DaemonIdentity>> deliver_exits(std::vector<DaemonIdentity> daemons, const SessionKey& key,
                                                  bool should_resume, Duration timeout) {
  // Relays come first, because each also ends its subtree.
  std::ranges::stable_sort(daemons, {}, &DaemonIdentity::role);
  auto unreached = run_exit_sender(daemons, key, should_resume, kStallTimeout);
  if (!unreached || unreached->empty()) return unreached;
  const Result<pid_t> pid = fork_child({.has_own_session = true});
  if (!pid) return forward_error(pid);
  if (*pid == 0) {
    prctl(PR_SET_NAME, "tgfs-down");
    std::signal(SIGTERM, SIG_DFL);
    closefrom(0);
    std::ignore = chdir("/");
    _exit(run_exit_sender(*unreached, key, should_resume, timeout) ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  std::vector<std::string> names;
  std::ranges::transform(*unreached, std::back_inserter(names), &DaemonIdentity::name);
  print_diagnostic(fmt::format("cannot reach {}; process {} keeps trying to end them for {}",
                               fold_names(names), *pid, format_duration(timeout)));
  return unreached;
}

}  // namespace tgfs
