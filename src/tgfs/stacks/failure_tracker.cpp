#include "tgfs/stacks/failure_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <string_view>

#include "base/common/parsing.h"

namespace tgfs::stacks {
namespace {

// A shell reports a signal as this plus its number.
constexpr uint32_t kMinSignalStatus = 128;
constexpr std::array<std::string_view, 6> kTerminationDetails{"SIGTERM", "SIGINT", "SIGHUP",
                                                              "143",     "130",    "129"};

// A launcher ends the other ranks within this time of one's exit.
constexpr double kMaxReactionSeconds = 3;
constexpr size_t kMaxEndCount = 1024;

// A launcher causes no fault, so no order needs to decide about one.
bool is_fault(const RankEvent& event) {
  constexpr std::array<std::string_view, 4> kFaults{"SIGSEGV", "SIGBUS", "SIGFPE", "SIGILL"};
  return event.is_held() || std::ranges::count(kFaults, event.detail) > 0;
}

bool is_kill(const RankEvent& event) { return event.detail == "SIGKILL" || event.detail == "137"; }

bool is_termination(const RankEvent& event) {
  return std::ranges::count(kTerminationDetails, event.detail) > 0;
}

bool is_single(const std::string& members) { return members.find_first_of(",-[") == std::string::npos; }

}  // namespace

bool RankEvent::may_be_handled() const {
  return is_abnormal_end() &&
         (is_termination(*this) || (kind == "exited" && parse_leading_number(detail) < kMinSignalStatus));
}

std::string format_ranks(const std::string& members) {
  return (is_single(members) ? "rank " : "ranks ") + members;
}

std::string describe_event(const RankEvent& event) {
  if (event.is_held()) return (event.detail.starts_with("SIG") ? "crashed with " : "called ") + event.detail;
  if (event.kind != "killed") return "exited with status " + event.detail;
  return (event.first_member.empty() && !is_single(event.members) ? "were killed by " : "was killed by ") +
         event.detail;
}

bool FailureTracker::RankEnd::is_before(const RankEnd& other) const {
  if (is_ordered && other.is_ordered && !host.empty() && host == other.host)
    return first_time < other.first_time;
  return phase == Phase::kEarly && other.phase == Phase::kLate;
}

void FailureTracker::add_event(const RankEvent& event) {
  if (!event.is_exit() && !event.is_held()) return;
  RankEnd end{event, names_.parse_set(event.members)};
  if (event.detail.empty()) ranks_without_status_ |= end.ranks;
  if (event.detail == "0" && !first_success_) first_success_ = event;
  if (!event.is_abnormal_end()) return;
  const RangeSet late_ranks = end.ranks & late_ranks_;
  if (has_early_phase_ended_) {
    const bool is_late = late_ranks == end.ranks ||
                         (end.is_ordered && late_ranks.includes(names_.parse_set(end.first_member)));
    end.phase = is_late ? Phase::kLate : Phase::kUnknown;
    if (!is_late) end.ranks -= late_ranks;
    end.members = names_.format_set(end.ranks);
    if (!end.ranks.includes(names_.parse_set(end.first_member))) {
      end.first_member = names_.format_set(RangeSet::from_value(end.ranks.front()));
      end.host.clear();
    }
  }
  const auto equal = std::ranges::find_if(ends_, [&](const RankEnd& other) {
    return other.detail == end.detail && other.kind == end.kind && other.phase == end.phase;
  });
  if (ends_.size() < kMaxEndCount || equal == ends_.end()) return ends_.push_back(std::move(end));
  equal->members = names_.format_set(equal->ranks |= end.ranks);
  equal->is_ordered = false;
}

void FailureTracker::add_live_ranks(const RangeSet& ranks) {
  if (ends_.empty() || ranks.empty()) return;
  has_early_phase_ended_ = true;
  late_ranks_ |= ranks;
}

void FailureTracker::remove_exit_statuses(const RangeSet& ranks) {
  for (RankEnd& end : ends_) {
    if (!end.may_be_handled() || (end.ranks & ranks).empty()) continue;
    end.members = names_.format_set(end.ranks -= ranks);
    end.first_member = end.ranks.empty() ? "" : names_.format_set(RangeSet::from_value(end.ranks.front()));
    end.host.clear();
    end.is_ordered = false;
  }
  std::erase_if(ends_, [](const RankEnd& end) { return end.ranks.empty(); });
  if (std::ranges::count(ends_, Phase::kEarly, &RankEnd::phase) > 0) return;
  for (RankEnd& end : ends_) end.phase = Phase::kEarly;
  has_early_phase_ended_ = false;
  late_ranks_ = {};
}

FailureTracker::RankEnds FailureTracker::select_earliest(const RankEnds& ends) {
  RankEnds earliest;
  std::ranges::copy_if(ends, std::back_inserter(earliest), [&](const RankEnd* end) {
    return std::ranges::none_of(ends, [&](const RankEnd* other) { return other->is_before(*end); });
  });
  // A rank that is slow to exit can make the two kinds of evidence disagree.
  return earliest.empty() ? ends : earliest;
}

// Launchers of MPI end the job after a rank has exited without MPI_Finalize, whatever its status.
std::string FailureTracker::describe_earlier_success(const RankEvent& event) const {
  if (!first_success_ || std::abs(event.first_time - first_success_->first_time) > kMaxReactionSeconds)
    return "";
  return fmt::format("{} exited with status 0 at about that time", format_ranks(first_success_->members));
}

std::optional<RankEvent> FailureTracker::get_termination() const {
  RankEnds terminations;
  for (const RankEnd& end : ends_) {
    if (is_termination(end)) terminations.push_back(&end);
  }
  if (terminations.empty()) return std::nullopt;
  RankEvent termination = *select_earliest(terminations).front();
  termination.members = termination.first_member;
  termination.host.clear();
  termination.remark = describe_earlier_success(termination);
  return termination;
}

bool FailureTracker::has_certain_failure() const { return std::ranges::any_of(ends_, is_fault); }

std::string FailureTracker::describe_rivals(const RankEnd& failure, const RankEnds& rivals) const {
  std::map<std::pair<std::string, std::string>, RangeSet> ranks_by_status;
  for (const RankEnd* rival : rivals) {
    if (const RangeSet ranks = rival->ranks - failure.ranks; !ranks.empty())
      ranks_by_status[{rival->kind, rival->detail}] |= ranks;
  }
  std::string text;
  for (const auto& [status, ranks] : ranks_by_status) {
    const RankEvent event{status.first, status.second, names_.format_set(ranks)};
    text += fmt::format("{} {}, ", format_ranks(event.members), describe_event(event));
  }
  return text.empty() ? text : text + "and the order is unknown";
}

std::optional<RankEvent> FailureTracker::get_failure(const RangeSet& silent_ranks) const {
  RankEnds own_ends;
  RankEnds kills;
  RankEnds rivals;
  for (const RankEnd& end : ends_) {
    const auto is_cause = [&](const RankEnd& other) { return is_termination(other) && other.is_before(end); };
    if (is_termination(end)) {
      rivals.push_back(&end);
    } else if (is_fault(end) || std::ranges::none_of(ends_, is_cause)) {
      (is_kill(end) ? kills : own_ends).push_back(&end);
    }
  }
  if (own_ends.empty() && kills.empty()) return std::nullopt;
  // A launcher's SIGKILL is a consequence of any other failure, and can overtake it. The out-of-memory
  // killer's victim can also make the other ranks exit.
  const RankEnds candidates = own_ends.empty() ? kills : select_earliest(own_ends);
  const auto fault = std::ranges::find_if(candidates, [](const RankEnd* end) { return is_fault(*end); });
  RankEnd failure = fault != candidates.end() ? **fault : *candidates.front();
  rivals.insert(rivals.end(), kills.begin(), kills.end());
  std::erase_if(rivals, [&](const RankEnd* rival) {
    return is_fault(failure) ||
           std::ranges::any_of(candidates, [&](const RankEnd* end) { return end->is_before(*rival); });
  });
  // The order of a launcher's kills says nothing about their cause.
  if (own_ends.empty()) failure.is_ordered = false;
  for (const RankEnd* candidate : candidates) {
    const bool is_equal =
        own_ends.empty() || (candidate->kind == failure.kind && candidate->detail == failure.detail);
    if (is_equal && !failure.ranks.includes(candidate->ranks)) {
      failure.ranks |= candidate->ranks;
      failure.is_ordered = false;
    } else if (!is_fault(failure) || is_fault(*candidate)) {
      rivals.push_back(candidate);
    }
  }
  failure.members = names_.format_set(failure.ranks);
  std::vector<std::string> remarks{describe_rivals(failure, rivals)};
  if (!failure.is_ordered && failure.ranks.size() > 1 && !is_fault(failure)) {
    failure.first_member.clear();
    failure.host.clear();
    if (remarks.front().empty()) remarks.front() = "their order is unknown";
  }
  if (own_ends.empty()) remarks.push_back(describe_earlier_success(failure));
  if (!silent_ranks.empty() && !is_fault(failure)) {
    remarks.push_back(fmt::format("{} did not answer, and may have ended first",
                                  format_ranks(names_.format_set(silent_ranks))));
  }
  std::erase(remarks, "");
  failure.remark = fmt::to_string(fmt::join(remarks, "; "));
  return failure;
}

}  // namespace tgfs::stacks
