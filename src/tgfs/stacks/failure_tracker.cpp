#include "tgfs/stacks/failure_tracker.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace tgfs::stacks {
namespace {

// A shell reports a signal as 128 plus its number.
constexpr std::array<std::string_view, 6> kTerminationDetails{"SIGTERM", "SIGINT", "SIGHUP",
                                                              "143",     "130",    "129"};

}  // namespace

std::string describe_event(const RankEvent& event) {
  if (event.is_held()) return (event.detail.starts_with("SIG") ? "crashed with " : "called ") + event.detail;
  return (event.kind == "killed" ? "was killed by " : "exited with status ") + event.detail;
}

void FailureTracker::add_event(const RankEvent& event) {
  if (!event.is_exit() && !event.is_held()) return;
  has_unknown_status_ |= event.detail.empty();
  if (event.detail.empty() || event.detail == "0") return;
  std::optional<RankEvent>& first =
      std::ranges::count(kTerminationDetails, event.detail) > 0 ? termination_ : failure_;
  if (!first || event.first_time < first->first_time) first = event;
}

std::optional<RankEvent> FailureTracker::get_failure() const {
  // A launcher causes no fault, so the clocks of two hosts need not decide about one.
  constexpr std::array<std::string_view, 4> kFaults{"SIGSEGV", "SIGBUS", "SIGFPE", "SIGILL"};
  const bool is_consequence = failure_ && termination_ && termination_->first_time < failure_->first_time &&
                              !failure_->is_held() && std::ranges::count(kFaults, failure_->detail) == 0;
  return is_consequence ? std::nullopt : failure_;
}

}  // namespace tgfs::stacks
