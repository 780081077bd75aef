#include "tgfs/diagnosis/diagnosis.h"

#include <algorithm>

#include "tgfs/diagnosis/explanation.h"

namespace tgfs::diagnosis {
namespace {

constexpr size_t kMaxSuspectCount = 10;
// A job whose ranks wait for their devices for this long is hung: a kernel takes far less time.
constexpr Duration kDeviceTimeout = std::chrono::minutes(1);

class Judge {
 public:
  Judge(const Observation& observation, const SetFormatter& format_set)
      : observation_(observation),
        groups_(group_ranks(observation)),
        explainer_(observation, groups_, format_set) {
    for (RankGroup& group : groups_) {
      if (group.finding.state == State::kAwaitsTimer && group.finding.call &&
          observation.duration >= kDeviceTimeout) {
        group.finding.state = State::kCommunicates;
      }
    }
  }

  Diagnosis decide() const {
    if (observation_.classes.empty()) return {.summary = "No rank gave evidence." + describe_unanswered()};
    // A cycle of locks never ends, whatever the other ranks still do.
    if (find_group(State::kDeadlocked) != nullptr) return report_hang();
    if (const RankGroup* group = find_group(State::kAdvances))
      return report_progress(explainer_.describe_group(*group));

    const RankGroup* changing_group = find_group(State::kChanges);
    const bool has_traffic = std::ranges::all_of(groups_, &RankGroup::has_traffic);
    if (changing_group != nullptr && has_traffic)
      return report_progress("The state of the ranks changes, and every rank exchanges data");
    if (!is_waiting_for_blocked_ranks()) {
      if (changing_group != nullptr) return report_changes(*changing_group);
      if (const RankGroup* group = find_group(State::kAwaitsTimer)) return report_timer(*group);
    }
    if (count_ranks({State::kStopped, State::kBlocked, State::kLoops}) > 0) return report_hang();

    // Every observed rank waits, possibly for a rank that works.
    if (!observation_.unanswered_ranks.empty() || !observation_.is_whole_job)
      return report_unobserved_ranks();
    if (has_traffic) {
      return {.summary =
                  "No rank's state advances, but every rank exchanges data. A longer observation "
                  "would tell a long transfer from a livelock."};
    }
    return report_hang();
  }

 private:
  const RankGroup* find_group(State state) const {
    const auto match = std::ranges::find_if(
        groups_, [&](const RankGroup& group) { return !group.has_exited() && group.finding.state == state; });
    return match == groups_.end() ? nullptr : &*match;
  }

  uint64_t count_ranks(std::initializer_list<State> states) const {
    uint64_t count = 0;
    for (const RankGroup& group : groups_) {
      if (!group.has_exited() && std::ranges::count(states, group.finding.state) > 0)
        count += group.ranks.size();
    }
    return count;
  }

  // Whether the ranks that sleep and count are pollers or monitors, and a few other ranks cannot continue.
  bool is_waiting_for_blocked_ranks() const {
    uint64_t rank_count = 0;
    uint64_t blocked_count = count_ranks({State::kStopped, State::kBlocked});
    for (const RankGroup& group : groups_) {
      rank_count += group.ranks.size();
      if (group.finding.state != State::kAwaitsOwnThreads) continue;
      if (group.finding.get_last_thread().wait.kind == evidence::WaitKind::kCondition)
        blocked_count += group.ranks.size();
    }
    return blocked_count > 0 && 2 * blocked_count < rank_count &&
           std::ranges::none_of(groups_, [](const RankGroup& group) {
             return group.finding.state == State::kChanges && group.finding.get_last_thread().is_busy;
           });
  }

  std::string describe_unanswered() const {
    if (observation_.unanswered_ranks.empty()) return "";
    return fmt::format(" {} no evidence.",
                       explainer_.format_subject(observation_.unanswered_ranks, "gave", "gave"));
  }

  Diagnosis report_progress(const std::string& clause) const {
    std::string summary = clause + ".";
    if (const RankGroup* group = find_group(State::kStopped))
      summary += " " + explainer_.describe_group(*group) + ".";
    return {Verdict::kProgressing, summary + describe_unanswered()};
  }

  Diagnosis report_changes(const RankGroup& group) const {
    return {.summary = explainer_.describe_group(group) +
                       ": slow work and a loop that only counts its retries look the same. A longer "
                       "observation, or the file `variables`, would decide it." +
                       describe_unanswered()};
  }

  Diagnosis report_timer(const RankGroup& group) const {
    Diagnosis diagnosis{.summary = explainer_.describe_group(group) +
                                   ", which may end by itself. An observation that outlasts this wait would "
                                   "decide it." +
                                   describe_unanswered()};
    if (const auto timeout_ms = group.finding.get_last_thread().wait.timeout_ms)
      diagnosis.decision_delay = std::chrono::milliseconds(*timeout_ms);
    return diagnosis;
  }

  Diagnosis report_unobserved_ranks() const {
    Diagnosis diagnosis{.summary =
                            "Every observed rank waits, but not every rank was observed. The evidence "
                            "of the others would decide it." +
                            describe_unanswered()};
    if (!observation_.unanswered_ranks.empty()) diagnosis.suspects = {explain_unanswered()};
    return diagnosis;
  }

  Suspect explain_unanswered() const {
    return {observation_.unanswered_ranks,
            explainer_.format_subject(observation_.unanswered_ranks, "did", "did") +
                " not answer, and the other ranks may be waiting for that reason."};
  }

  Diagnosis report_hang() const {
    Diagnosis diagnosis{Verdict::kHung, "No rank made progress."};
    for (const RankGroup& group : select_suspects(groups_)) {
      if (diagnosis.suspects.size() < kMaxSuspectCount)
        diagnosis.suspects.push_back(explainer_.explain_suspect(group));
    }
    if (find_group(State::kAdvances) != nullptr) {
      diagnosis.summary = "Some ranks still advance, but a deadlock keeps the job from ending.";
    } else if (groups_.size() == 1 && groups_.front().ranks.size() > 1) {
      diagnosis.summary += " All are in the same situation, so there is no single culprit.";
    } else if (diagnosis.suspects.empty()) {
      diagnosis.summary += " They wait for each other, and no group of them stands out as the culprit.";
    }
    if (!observation_.unanswered_ranks.empty()) diagnosis.suspects.push_back(explain_unanswered());
    return diagnosis;
  }

  const Observation& observation_;
  std::vector<RankGroup> groups_;
  Explainer explainer_;
};

}  // namespace

Diagnosis diagnose_job(const Observation& observation, const SetFormatter& format_set) {
  return Judge(observation, format_set).decide();
}

std::string_view get_verdict_name(Verdict verdict) {
  return verdict == Verdict::kHung          ? "hung"
         : verdict == Verdict::kProgressing ? "progressing"
                                            : "undetermined";
}

}  // namespace tgfs::diagnosis
