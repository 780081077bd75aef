#include "tgfs/stacks/job_monitor.h"

namespace tgfs::stacks {

Status JobMonitor::open_window() {
  auto ranks = open_rank_list(*session_, options_);
  auto observer = JobObserver::open(*session_, options_);
  if (Status status = observer.and_then(&JobObserver::take_sample); !status) return status;
  observer_ = std::move(*observer);
  const RangeSet unseen_ranks = observer_->list_unseen_ranks();
  if (!unseen_ranks.empty() && pinned_ranks_) {
    const auto report = tools::read_report(*pinned_ranks_);
    RankNames names;
    // If every earlier process has exited, the job has restarted.
    if (report && !report->get_members("ok").empty())
      observer_->set_exited_ranks(unseen_ranks & list_exited_members(*report, names));
  } else if (ranks) {
    pinned_ranks_ = std::move(*ranks);
  }
  return {};
}

Result<WindowSample> JobMonitor::take_sample() {
  has_response_ = false;
  if (const Status status = observer_ ? observer_->take_sample() : open_window(); !status)
    return forward_error(status);
  if (!observer_->has_live_rank()) return make_error(ENOENT, "the job has ended");
  if (options_.group && observer_->is_stale())
    return make_error(ESTALE,
                      "the processes are no longer watched, because their node servers have restarted");
  has_response_ = observer_->has_response();
  RankNames rank_names = options_.make_rank_names();
  diagnosis_ = observer_->diagnose(rank_names);
  return WindowSample{
      .verdict = diagnosis_.verdict,
      .duration = diagnosis_.duration,
      .rank_count = observer_->get_member_count(),
      .is_decidable = diagnosis_.decision_delay || diagnosis_.sample_count == 1 || observer_->has_late_rank(),
      .is_outdated = observer_->is_outdated()};
}

bool JobMonitor::has_unreachable_rank() {
  if (!pinned_ranks_) return false;
  const auto report = tools::read_report(*pinned_ranks_);
  return report && std::ranges::any_of(report->document.at("errors"), [](const nlohmann::json& error) {
           return !error.value("members", "").empty() &&
                  (error.at("error") == "EHOSTUNREACH" || error.at("error") == "EHOSTDOWN");
         });
}

}  // namespace tgfs::stacks
