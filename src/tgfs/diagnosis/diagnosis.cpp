#include "tgfs/diagnosis/diagnosis.h"

#include <algorithm>

#include "tgfs/diagnosis/explanation.h"

namespace tgfs::diagnosis {
namespace {

constexpr size_t kMaxSuspectCount = 10;

// Continues the clause about a rank that has neither progress nor a proof of its absence.
std::string explain_missing_proof(const Finding& finding) {
  const State state = finding.state;
  const evidence::Thread& thread = finding.get_last_thread();
  if (finding.has_unobserved_work)
    return ", while threads or child processes did work that no sample shows. The job's output would decide "
           "it.";
  if (state == State::kNeedsSamples)
    return ", and too few samples are comparable. A longer observation would decide it.";
  if (state == State::kAwaitsTimer)
    return ", which may end by itself. An observation that outlasts this wait would decide it.";
  if (state == State::kAwaitsDevice)
    return ". The work of a device is not visible, so its vendor's tools would decide it.";
  if (thread.moved_data == evidence::Volume::kUnknown && thread.wait.kind != evidence::WaitKind::kSocket)
    return ", and whether its call moves data is not visible. The job's output would decide it.";
  if (thread.moved_data == evidence::Volume::kUnknown)
    return ", and the bytes on its socket are not visible. The kernel module tcp_diag, and a node server in "
           "its network namespace, would decide it.";
  if (thread.may_have_deadline)
    return ", and may be waiting for a deadline. An observation that outlasts it would decide it.";
  return " without clear progress: slow work and a loop that only counts its retries look the same. The file "
         "`variables` would decide it.";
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
    if (std::ranges::any_of(groups_, [](const RankGroup& group) { return group.finding.is_permanent; }))
      return report_hang();
    if (groups_.front().finding.state < State::kDeadlocked) return report_active_ranks(groups_.front());
    if (!observation_.unanswered_ranks.empty() || !observation_.is_whole_job)
      return report_unobserved_ranks();
    // A rank may have worked until its exit, which discards its evidence.
    if (!observation_.newly_exited_ranks.empty()) {
      return {.summary = explainer_.format_subject(observation_.newly_exited_ranks, "has", "have") +
                         " exited during the observation, and no other rank made progress. A new observation "
                         "would decide it."};
    }
    return report_hang();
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
    const evidence::Thread& thread = group.finding.get_last_thread();
    const State state = group.finding.state;
    if (state == State::kAdvances)
      return {Verdict::kProgressing, diagnosis.summary + "." + describe_stuck_ranks(State::kStopped)};
    if (state <= State::kAwaitsTimer)
      diagnosis.decision_delay = std::chrono::milliseconds(thread.wait.timeout_ms.value_or(0));
    diagnosis.has_pending_proof =
        state == State::kNeedsSamples && thread.memory_change == evidence::MemoryChange::kPending;
    diagnosis.summary += explain_missing_proof(group.finding) + describe_stuck_ranks(State::kLoops);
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
    }
    return diagnosis;
  }

  Diagnosis report_hang() const {
    Diagnosis diagnosis{Verdict::kHung, "No rank made progress."};
    diagnosis.may_await_other_job = make_job_context(observation_).may_await_unconnected_command();
    const WaitGraph graph(observation_, groups_);
    const std::vector<Culprits> suspects = select_suspects(groups_, graph);
    const Culprits first_suspect = suspects.empty() ? Culprits() : suspects.front();
    if (!graph.get_waiting_ranks().empty() && !is_stuck_permanently(groups_, first_suspect) &&
        (graph.has_foreign_peers() || (observation_.has_related_job && observation_.has_related_job()))) {
      return {.summary =
                  "No observed rank made progress, but ranks may be waiting for the processes of another "
                  "job, as after "
                  "MPI_Comm_spawn. The evidence of that job would decide it." +
                  describe_stuck_ranks(State::kAwaitsOwnThreads)};
    }
    if (const RankGroup* pollers = find_unexplained_pollers(groups_, first_suspect)) {
      RankGroup group{pollers->bounded_pollers, pollers->finding};
      group.finding.state = State::kChanges;
      return report_active_ranks(group);
    }
    for (const Culprits& culprits : std::span(suspects).first(std::min(suspects.size(), kMaxSuspectCount)))
      diagnosis.suspects.push_back(explainer_.explain_suspect(culprits));
    if (!suspects.empty()) diagnosis.waits = graph.list_waits(suspects.front().ranks);

    if (groups_.front().finding.state < State::kDeadlocked)
      diagnosis.summary = "Some ranks still run, but a deadlock keeps the job from ending.";
    const bool names_no_part = suspects.empty() || suspects.front().ranks.includes(graph.get_all_ranks());
    if (names_no_part && graph.has_unknown_peers()) {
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
  return VerdictBuilder(observation, format_set).build_diagnosis();
}

std::string_view get_verdict_name(Verdict verdict) {
  return verdict == Verdict::kHung          ? "hung"
         : verdict == Verdict::kStalled     ? "stalled"
         : verdict == Verdict::kProgressing ? "progressing"
                                            : "undetermined";
}

}  // namespace tgfs::diagnosis
