// The state machine that tells daemons to exit.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "protocol/overlay/link_monitor.h"
#include "protocol/overlay/messages.h"

namespace tgfs {

// Counts from the last confirmed exit, because thousands of healthy relays take longer in total.
inline constexpr Duration kExitStallTimeout = std::chrono::seconds(1);

class ExitSender final : public StateMachine {
 public:
  ExitSender(Environment& environment, std::span<const DaemonIdentity> daemons, StopPolicy stop_policy,
             Duration timeout)
      : environment_(environment),
        queue_(daemons.begin(), daemons.end()),
        stop_policy_(stop_policy),
        deadline_(environment.get_time() + timeout) {}

  void handle_message(LinkId /*link*/, std::string_view /*message*/) override {}

  void handle_link_closed(LinkId link, const Error& error) override {
    // The daemon is gone unless the failure is this host's or the network's.
    if (classify_link_error(error.code) != LinkState::kRefused) return;
    daemons_by_link_.erase(link);
    deadline_ = std::max(deadline_, environment_.get_time() + kExitStallTimeout);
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
  static constexpr Duration kRetryInterval = std::chrono::seconds(2);
  static constexpr size_t kMaxLinkCount = 512;

  void send_exits() {
    for (; !queue_.empty() && daemons_by_link_.size() < kMaxLinkCount; queue_.pop_front()) {
      const LinkId link = environment_.open_link(queue_.front().address);
      send_message(environment_, link, Exit{queue_.front().incarnation, stop_policy_});
      daemons_by_link_[link] = std::move(queue_.front());
    }
    if (daemons_by_link_.empty()) environment_.request_exit({});
  }

  Environment& environment_;
  std::deque<DaemonIdentity> queue_;
  std::map<LinkId, DaemonIdentity> daemons_by_link_;
  StopPolicy stop_policy_;
  TimePoint deadline_;
};

}  // namespace tgfs
