#include "tgfs/stacks/hang_monitor.h"

#include <thread>

namespace tgfs::stacks {

using diagnosis::Verdict;

constexpr Duration kMaxInterval = std::chrono::seconds(30);
constexpr int kIntervalsPerWindow = 5;
constexpr int kMaxEarlyProofSampleCount = 10;  // In one window.

Duration get_sample_interval(Duration hang_timeout) {
  return std::min(kMaxInterval, hang_timeout / kIntervalsPerWindow);
}

Result<JobObserver> HangMonitor::start_observer() {
  auto ranks = open_rank_list(*session_, options_);
  auto observer = JobObserver::open(*session_, options_);
  if (const Status status = observer.and_then(&JobObserver::take_sample); !status)
    return forward_error(status);
  const RangeSet unseen_ranks = observer->list_unseen_ranks();
  if (!unseen_ranks.empty() && pinned_ranks_) {
    const auto report = tools::read_report(*pinned_ranks_);
    if (!report) return observer;
    RankNames names;
    const RangeSet exited_ranks = list_exited_members(*report, names);
    // If every earlier process has exited, the job has restarted.
    if (!report->get_members("ok").empty()) observer->set_exited_ranks(unseen_ranks & exited_ranks);
  } else if (ranks) {
    pinned_ranks_ = std::move(*ranks);
  }
  return observer;
}

std::optional<JobDiagnosis> HangMonitor::update_successor(RankNames& rank_names) {
  if (successor_ && successor_->take_sample()) {
    JobDiagnosis diagnosis = successor_->diagnose(rank_names);
    if (diagnosis.verdict == Verdict::kHung) return diagnosis;
    if (diagnosis.decision_delay) return std::nullopt;
  }
  successor_.reset();
  if (auto observer = start_observer()) successor_ = std::move(*observer);
  return std::nullopt;
}

bool HangMonitor::has_unreachable_rank() {
  if (!pinned_ranks_) return false;
  const auto report = tools::read_report(*pinned_ranks_);
  return report && std::ranges::any_of(report->document.at("errors"), [](const nlohmann::json& error) {
           return !error.value("members", "").empty() &&
                  (error.at("error") == "EHOSTUNREACH" || error.at("error") == "EHOSTDOWN");
         });
}

Result<JobDiagnosis> HangMonitor::observe_window(RankNames& rank_names,
                                                 const std::function<Status(bool)>& check_job) {
  const Duration interval = get_sample_interval(hang_timeout_);
  Result<JobObserver> observer = successor_ ? std::move(*successor_) : start_observer();
  successor_.reset();
  if (!observer) return forward_error(observer);
  TimePoint previous_sample_time = observer->get_last_sample_time();
  for (int proof_sample_count = 0;;) {
    if (!observer->has_live_rank()) return make_error(ENOENT, "the job has ended");
    if (options_.group && observer->is_stale())
      return make_error(ESTALE,
                        "the processes are no longer watched, because their node servers have restarted");
    if (const Status status = check_job(observer->has_answer()); !status) return forward_error(status);
    JobDiagnosis diagnosis = observer->diagnose(rank_names);
    if (diagnosis.verdict != Verdict::kUndetermined) {
      successor_.reset();
    } else if (auto hang = diagnosis.sample_count > 1 ? update_successor(rank_names) : std::nullopt) {
      observer = *std::exchange(successor_, std::nullopt);
      diagnosis = std::move(*hang);
    }
    if (diagnosis.verdict == Verdict::kProgressing) {
      // The progress may have ended right after the previous sample.
      next_window_time_ = previous_sample_time + hang_timeout_ / kIntervalsPerWindow;
      return diagnosis;
    }
    const Duration duration = diagnosis.duration - observer->get_uncompared_duration();
    // A proof can need a few more samples.
    const bool is_due = duration >= hang_timeout_;
    const bool is_decidable =
        diagnosis.decision_delay && duration + *diagnosis.decision_delay < hang_timeout_ + kMaxInterval;
    if (diagnosis.verdict == Verdict::kHung ? is_due : diagnosis.duration >= hang_timeout_ && !is_decidable)
      return diagnosis;
    // The time of a loop counts only from the start of its proof.
    const bool starts_proof = diagnosis.has_pending_proof && proof_sample_count++ < kMaxEarlyProofSampleCount;
    previous_sample_time = observer->get_last_sample_time();
    std::this_thread::sleep_for(
        is_due ? options_.interval
               : std::min(interval, starts_proof ? options_.interval : hang_timeout_ - duration));
    if (const Status status = observer->take_sample(); !status) return forward_error(status);
  }
}

}  // namespace tgfs::stacks
