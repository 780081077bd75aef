#include "tgfs/diagnosis/diagnosis.h"

#include <algorithm>
#include <map>

#include "tgfs/diagnosis/ambiguous_work.h"
#include "tgfs/diagnosis/closure.h"
#include "tgfs/diagnosis/explanation.h"
#include "tgfs/diagnosis/lagging_ranks.h"
#include "tgfs/diagnosis/rank_bitmap.h"

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::Thread;
using evidence::Volume;

constexpr size_t kMaxSuspectCount = 10;
constexpr size_t kMaxRemarkCount = 10;

// Merges the remarks with one text, and keeps those with the fewest ranks.
std::vector<Remark> merge_remarks(const std::vector<Remark>& remarks) {
  std::map<std::string_view, RankBitmap> ranks_by_text;
  for (const Remark& remark : remarks) {
    // A bitmap can take a bit for each rank of the job.
    if (ranks_by_text.size() < kMaxRemarkCount * kMaxRemarkCount || ranks_by_text.contains(remark.text))
      ranks_by_text[remark.text].add_ranks(remark.ranks);
  }
  std::vector<Remark> merged;
  for (auto& [text, ranks] : ranks_by_text) merged.push_back({ranks.make_set(), std::string(text)});
  std::ranges::stable_sort(merged, {}, [](const Remark& remark) { return remark.ranks.size(); });
  merged.resize(std::min(merged.size(), kMaxRemarkCount));
  return merged;
}

std::vector<Remark> list_other_activity(std::span<const EvidenceClass> classes) {
  std::vector<Remark> remarks;
  for (const auto& [ranks, evidence] : classes) {
    for (const Thread& thread : evidence.threads) {
      const bool moves_data = thread.moved_data != Volume::kNone;
      const bool changes_state = thread.activity >= Activity::kChanges;
      const bool is_main = &thread == evidence.threads.data();
      if (!moves_data && !changes_state && (is_main || thread.activity != Activity::kRepeats)) continue;
      const std::string_view function = evidence::get_function_name(thread.location);
      remarks.push_back(
          {ranks, fmt::format("{} runs in {}{}{}", format_thread_name(thread),
                              function.empty() ? "a library" : function,
                              !changes_state                          ? ""
                              : thread.activity == Activity::kChanges ? ", changes a counter"
                                                                      : ", changes its variables",
                              moves_data ? ", moves a little data" : "")});
    }
    if (evidence.traffic != Volume::kNone)
      remarks.push_back({ranks, "sockets, files or shared memory have traffic"});
    if (evidence.unlisted_work != Volume::kNone)
      remarks.push_back({ranks, "threads or children start, exit or have traffic"});
  }
  return merge_remarks(remarks);
}

std::vector<Remark> list_connections(std::span<const EvidenceClass> classes) {
  std::vector<Remark> remarks;
  for (const auto& [ranks, evidence] : classes) {
    if (!evidence.unanswered_address.empty()) remarks.push_back({ranks, evidence.unanswered_address});
  }
  return merge_remarks(remarks);
}

RangeSet select_suspect_ranks(std::span<const Suspect> suspects, uint64_t rank_count) {
  RangeSet ranks;
  for (const Suspect& suspect : suspects) {
    RangeSet extended_ranks = ranks | suspect.ranks;
    if (extended_ranks.size() > (ranks.empty() ? rank_count - 1 : rank_count / 2)) break;
    ranks = std::move(extended_ranks);
  }
  return ranks;
}

// Returns the shortest timeout that a thread of the program is still waiting for.
std::optional<Duration> find_pending_timeout(std::span<const EvidenceClass> classes) {
  std::optional<Duration> timeout;
  for (const auto& [ranks, evidence] : classes) {
    for (const Thread& thread : evidence.threads) {
      if (thread.has_pending_timer && !thread.is_orphan && (thread.index == 0 || !thread.is_library_thread))
        timeout = std::min<Duration>(timeout.value_or(Duration::max()),
                                     std::chrono::milliseconds(thread.wait.timeout_ms.value_or(0)));
    }
  }
  return timeout;
}

class VerdictBuilder {
 public:
  VerdictBuilder(const Observation& observation, const SetFormatter& format_set)
      : observation_(observation),
        groups_(group_ranks(observation)),
        explainer_(observation, groups_, format_set) {}

  Diagnosis build_diagnosis() const {
    if (observation_.classes.empty() && !groups_.empty())
      return {.summary = explainer_.describe_group(groups_.front()) + "." + describe_unanswered()};
    if (observation_.classes.empty()) return {.summary = "No rank gave evidence." + describe_unanswered()};
    // A cycle of locks never ends, whatever the other ranks still do.
    if (std::ranges::any_of(observation_.classes, has_lock_cycle, &EvidenceClass::evidence))
      return report_suspects(WaitGraph(observation_, groups_), {Verdict::kHung});
    if (groups_.front().finding.state < State::kDeadlocked) return report_active_ranks(groups_.front());
    if (!observation_.unanswered_ranks.empty() || !observation_.is_whole_job)
      return report_unobserved_ranks();
    // A rank may have worked until its exit, which discards its evidence.
    if (!observation_.newly_exited_ranks.empty()) {
      return {.summary = explainer_.format_subject(observation_.newly_exited_ranks, "has", "have") +
                         " exited during the observation, and no other rank made progress. A new observation "
                         "would decide it."};
    }
    return report_no_progress();
  }

 private:
  std::string describe_unanswered() const {
    if (observation_.unanswered_ranks.empty()) return "";
    return fmt::format(" {} no evidence.",
                       explainer_.format_subject(observation_.unanswered_ranks, "gave", "gave"));
  }

  // A hint for a job that is not proven to be hung.
  std::string describe_stuck_ranks(State max_state) const {
    const auto group = std::ranges::find_if(groups_, [&](const RankGroup& candidate) {
      return candidate.finding.state >= State::kDeadlocked && candidate.finding.state <= max_state;
    });
    return (group == groups_.end() ? "" : fmt::format(" {}.", explainer_.describe_group(*group))) +
           describe_unanswered();
  }

  Diagnosis report_active_ranks(const RankGroup& group) const {
    Diagnosis diagnosis{.summary = explainer_.describe_group(group)};
    if (group.finding.state == State::kAdvances)
      return {Verdict::kProgressing, diagnosis.summary + "." + describe_stuck_ranks(State::kStopped)};
    diagnosis.decision_delay = Duration();
    diagnosis.summary += ", and too few samples are comparable. A longer observation would decide it." +
                         describe_stuck_ranks(State::kLoops);
    return diagnosis;
  }

  Diagnosis report_unobserved_ranks() const {
    const bool has_waiting_rank =
        std::ranges::any_of(groups_, [](const RankGroup& group) { return group.finding.awaits_ranks(); });
    Diagnosis diagnosis{
        .summary =
            "No observed rank made progress, but not every rank was observed. The evidence "
            "of the others would decide it." +
            describe_stuck_ranks(has_waiting_rank ? State::kLoops : State::kAwaitsOwnThreads)};
    if (has_waiting_rank && !observation_.unanswered_ranks.empty()) {
      diagnosis.suspects = {{observation_.unanswered_ranks,
                             explainer_.format_subject(observation_.unanswered_ranks, "did", "did") +
                                 " not answer, and the other ranks may be waiting for that reason."}};
      diagnosis.suspect_ranks = observation_.unanswered_ranks;
    }
    return diagnosis;
  }

  // Returns what may end the waits of a job in which each thread waits only for the job.
  std::string_view find_job_waker(const WaitGraph& graph) const {
    const auto is_waiting = [](const RankGroup& group) {
      return !group.has_exited() && group.finding.state != State::kStopped;
    };
    if (std::ranges::none_of(groups_, is_waiting)) return "the program that has stopped the job";
    if (graph.get_waiting_ranks().empty()) return "";
    if (graph.may_have_matching_operations()) return "the network, because the pending operations may match";
    if (graph.has_foreign_peers() || (observation_.has_related_job && observation_.has_related_job()))
      return "the processes of another job, as after MPI_Comm_spawn";
    return "";
  }

  Diagnosis report_no_progress() const {
    const WaitGraph graph(observation_, groups_);
    std::vector<Remark> wakers = list_unknown_wakers(observation_.classes);
    if (wakers.empty()) {
      const std::string_view waker = find_job_waker(graph);
      if (waker.empty()) return report_suspects(graph, {Verdict::kHung});
      wakers.push_back({graph.get_all_ranks() - observation_.exited_ranks, std::string(waker)});
    }
    if (const auto work = find_ambiguous_work(observation_.classes, groups_, graph)) {
      Diagnosis diagnosis = report_suspects(graph, {});
      diagnosis.summary =
          fmt::format("{} {}", explainer_.format_subject(work->ranks, work->singular_verb, work->plural_verb),
                      work->text);
      return diagnosis;
    }
    return report_suspects(graph, {.verdict = Verdict::kStalled,
                                   .other_activity = list_other_activity(observation_.classes),
                                   .unobserved = merge_remarks(wakers),
                                   .decision_delay = find_pending_timeout(observation_.classes)});
  }

  Diagnosis report_suspects(const WaitGraph& graph, Diagnosis diagnosis) const {
    diagnosis.summary = diagnosis.verdict == Verdict::kHung
                            ? "No rank made progress."
                            : "No progress was observed, but the job may still go on.";
    const std::vector<Culprits> suspects = select_suspects(groups_, graph);
    for (const Culprits& culprits : std::span(suspects).first(std::min(suspects.size(), kMaxSuspectCount)))
      diagnosis.suspects.push_back(explainer_.explain_suspect(culprits));
    if (!suspects.empty()) diagnosis.waits = graph.list_waits(suspects.front().ranks);
    diagnosis.suspect_ranks = select_suspect_ranks(diagnosis.suspects, graph.get_all_ranks().size());
    if (diagnosis.suspect_ranks.size() > 1) {
      RangeSet members = find_shared_communicator(graph.get_communications(), diagnosis.suspect_ranks);
      if (!members.includes(graph.get_all_ranks())) diagnosis.shared_communicator = std::move(members);
    }

    if (groups_.front().finding.state < State::kDeadlocked)
      diagnosis.summary = "Some ranks still run, but a deadlock keeps the job from ending.";
    const bool names_no_part = suspects.empty() || suspects.front().ranks.includes(graph.get_all_ranks());
    if (names_no_part && std::ranges::all_of(groups_, &RankGroup::awaits_device)) {
      diagnosis.summary += " Every rank waits for its GPU.";
    } else if (names_no_part && graph.has_unknown_peers()) {
      diagnosis.summary +=
          " The ranks wait for each other, and the peers or arguments of their calls are unknown.";
    } else if (names_no_part && graph.get_all_ranks().size() > 1) {
      diagnosis.summary += " The evidence distinguishes no rank from the others.";
    }
    if (suspects.size() > kMaxSuspectCount)
      diagnosis.summary +=
          fmt::format(" The first {} of {} suspects follow.", kMaxSuspectCount, suspects.size());
    diagnosis.summary += describe_unanswered();
    return diagnosis;
  }

  const Observation& observation_;
  std::vector<RankGroup> groups_;
  Explainer explainer_;
};

}  // namespace

Diagnosis diagnose_job(const Observation& observation, const SetFormatter& format_set) {
  Diagnosis diagnosis = VerdictBuilder(observation, format_set).build_diagnosis();
  diagnosis.connections = list_connections(observation.classes);
  return diagnosis;
}

std::string_view get_verdict_name(Verdict verdict) {
  return verdict == Verdict::kHung          ? "hung"
         : verdict == Verdict::kStalled     ? "stalled"
         : verdict == Verdict::kProgressing ? "progressing"
                                            : "undetermined";
}

}  // namespace tgfs::diagnosis
