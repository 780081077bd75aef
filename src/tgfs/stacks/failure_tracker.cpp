#include "tgfs/stacks/failure_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <string_view>

namespace tgfs::stacks {
namespace {

// A shell reports a signal as 128 plus its number.
constexpr std::array<std::string_view, 6> kTerminationDetails{"SIGTERM", "SIGINT", "SIGHUP",
                                                              "143",     "130",    "129"};

// A node server stamps the exits that it finds together, as after a pause, in the order of their PIDs.
constexpr double kMinOrderedSeconds = 0.005;
// A launcher ends the other ranks within this time of one's exit.
constexpr double kMaxReactionSeconds = 3;
constexpr size_t kMaxFailureCount = 1024;

// A launcher causes no fault, so no order needs to decide about one.
bool is_fault(const RankEvent& event) {
  constexpr std::array<std::string_view, 4> kFaults{"SIGSEGV", "SIGBUS", "SIGFPE", "SIGILL"};
  return event.is_held() || std::ranges::count(kFaults, event.detail) > 0;
}

bool is_kill(const RankEvent& event) { return event.detail == "SIGKILL" || event.detail == "137"; }

// The order of arrival needs no common clock.
bool is_before(const RankEvent& first, const RankEvent& second) {
  if (first.result_index != second.result_index) return first.result_index < second.result_index;
  return first.first_time + kMinOrderedSeconds <= second.first_time;
}

bool is_noticed_before(const RankEvent& first, const RankEvent& second) {
  return std::pair(first.result_index, first.first_time) < std::pair(second.result_index, second.first_time);
}

bool is_single(const std::string& members) { return members.find_first_of(",-[") == std::string::npos; }

}  // namespace

std::string format_ranks(const std::string& members) {
  return (is_single(members) ? "rank " : "ranks ") + members;
}

std::string describe_event(const RankEvent& event) {
  if (event.is_held()) return (event.detail.starts_with("SIG") ? "crashed with " : "called ") + event.detail;
  if (event.kind != "killed") return "exited with status " + event.detail;
  return (event.first_member.empty() && !is_single(event.members) ? "were killed by " : "was killed by ") +
         event.detail;
}

void FailureTracker::add_event(const RankEvent& event) {
  if (!event.is_exit() && !event.is_held()) return;
  if (event.detail.empty()) return members_without_status_.push_back(event.members);
  if (event.detail != "0" && std::ranges::count(kTerminationDetails, event.detail) == 0) {
    failures_.insert(std::ranges::upper_bound(failures_, event, is_noticed_before), event);
    return failures_.resize(std::min(failures_.size(), kMaxFailureCount));
  }
  std::optional<RankEvent>& first = event.detail == "0" ? first_success_ : termination_;
  if (!first || is_noticed_before(event, *first)) first = event;
}

// Launchers of MPI end the job after a rank has exited without MPI_Finalize, whatever its status.
std::string FailureTracker::describe_earlier_success(const RankEvent& event) const {
  if (!first_success_ || std::abs(event.first_time - first_success_->first_time) > kMaxReactionSeconds)
    return "";
  return fmt::format("{} exited with status 0 at about that time", format_ranks(first_success_->members));
}

std::optional<RankEvent> FailureTracker::get_termination() const {
  std::optional<RankEvent> termination = termination_;
  if (!termination) return termination;
  termination->members = termination->first_member;
  termination->remark = describe_earlier_success(*termination);
  return termination;
}

bool FailureTracker::has_certain_failure() const { return std::ranges::any_of(failures_, is_fault); }

std::optional<RankEvent> FailureTracker::get_failure() const {
  std::vector<RankEvent> events;
  std::ranges::copy_if(failures_, std::back_inserter(events), [this](const RankEvent& event) {
    return is_fault(event) || !termination_ || !is_before(*termination_, event);
  });
  if (events.empty()) return std::nullopt;
  // A launcher's SIGKILL is a consequence of any other failure.
  const auto own = std::ranges::find_if_not(events, is_kill);
  RankEvent failure = own != events.end() ? *own : events.front();
  if (own == events.end()) {
    std::vector<std::string> sets;
    for (const RankEvent& event : events) sets.push_back(event.members);
    if (sets.size() > 1 || !is_single(failure.members)) {
      failure.members = fmt::to_string(fmt::join(sets, ","));
      failure.first_member.clear();
      failure.remark = "their order is unknown";
    }
    if (std::string remark = describe_earlier_success(failure); !remark.empty())
      failure.remark = std::move(remark);
    return failure;
  }
  // The out-of-memory killer's victim can make the other ranks exit.
  const auto rival = std::ranges::find_if(events, [&](const RankEvent& event) {
    const bool may_be_first = is_kill(event) ? is_before(event, failure) : !is_before(failure, event);
    return may_be_first && event.members != failure.members && !is_fault(failure);
  });
  if (rival != events.end()) {
    RankEvent other = *rival;
    other.first_member.clear();
    failure.remark =
        fmt::format("{} {}, and the order is unknown", format_ranks(other.members), describe_event(other));
  }
  return failure;
}

}  // namespace tgfs::stacks
