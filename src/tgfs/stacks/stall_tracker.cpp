#include "tgfs/stacks/stall_tracker.h"

#include <algorithm>

namespace tgfs::stacks {

using diagnosis::Verdict;

constexpr int kIntervalsPerTimeout = 5;
constexpr Duration kMaxInterval = std::chrono::seconds(30);

Duration StallTracker::get_interval() const {
  return std::min(kMaxInterval, timeout_ / kIntervalsPerTimeout);
}

void StallTracker::set_jobs(TimePoint now, const std::set<std::string>& names) {
  if (std::erase_if(jobs_, [&](const auto& entry) { return !names.contains(entry.first); }) > 0)
    job_end_time_ = now;
  for (const std::string& name : names) jobs_.try_emplace(name);
}

bool StallTracker::needs_sample(TimePoint now, const std::string& job) const {
  return jobs_.at(job).window || now >= jobs_.at(job).next_window_time;
}

bool StallTracker::add_sample(TimePoint now, const std::string& name, const WindowSample& sample) {
  Job& job = jobs_.at(name);
  const bool is_first_sample = !job.window;
  if (is_first_sample) job.window = Window{.sample_time = now};
  Window& window = *job.window;
  const TimePoint previous_sample_time = std::exchange(window.sample_time, now);
  job.rank_count = sample.rank_count;
  window.sample = sample;
  if (sample.verdict == Verdict::kUndetermined) {
    job.undetermined_time = job.undetermined_time.value_or(now);
  } else {
    job.undetermined_time.reset();
    window.decided_duration = sample.duration;
  }
  const bool is_unproven = sample.verdict == Verdict::kStalled;
  if (is_unproven && job.is_stalled) window.unproven_duration = sample.duration;

  // A change can keep its window undetermined, and a slow loop needs a long one. So their lengths double.
  const Duration undetermined_duration = sample.duration - window.decided_duration;
  const Duration earlier_duration =
      job.is_stalled ? Duration::max() : now - job.undetermined_time.value_or(now) - undetermined_duration;
  const bool may_be_decided =
      sample.is_decidable &&
      undetermined_duration < std::clamp(earlier_duration, get_interval(), 2 * timeout_) + get_interval() / 2;
  if (sample.verdict == Verdict::kProgressing || sample.is_outdated ||
      (sample.verdict == Verdict::kUndetermined && !may_be_decided)) {
    // Sampling slows a job, so it pauses after progress, which may have ended right after the previous
    // sample.
    const bool pauses = sample.verdict == Verdict::kProgressing || is_first_sample;
    job.next_window_time = pauses ? previous_sample_time + timeout_ / kIntervalsPerTimeout : now;
    job.is_stalled = false;
  } else if (sample.duration >= timeout_ && is_unproven) {
    // The evidence of a window is cumulative, so one early event can keep it from proving a hang.
    job.next_window_time = now;
    job.is_stalled = true;
  } else {
    job.is_stalled |= sample.duration >= timeout_ && sample.verdict == Verdict::kHung;
    return true;
  }
  job.window.reset();
  return false;
}

bool StallTracker::is_undetermined(TimePoint now, const std::string& job) const {
  return now - jobs_.at(job).undetermined_time.value_or(now) >= timeout_;
}

// A user who has read the report of a stall may stop a rank with a debugger, so a later proof takes the
// timeout again.
bool StallTracker::is_hung(const Job& job) const {
  return job.window && job.window->sample.verdict == Verdict::kHung &&
         job.window->sample.duration - job.window->unproven_duration >= timeout_;
}

StallEvent StallTracker::take_event(TimePoint now) {
  using enum StallEvent::Kind;
  bool is_total = !job_end_time_ || now - *job_end_time_ >= timeout_;
  for (auto& [name, job] : jobs_) {
    if (!job.is_stalled && std::exchange(job.reported_kind, kNone) != kNone) return {kStallEnd, name};
    is_total &= job.is_stalled && !job.undetermined_time;
  }
  const auto entry = std::ranges::max_element(jobs_, {}, [&](const auto& candidate) {
    const Job& job = candidate.second;
    return std::pair(is_hung(job) && (is_total || job.reported_kind != kHang), job.rank_count);
  });
  if (entry == jobs_.end() || !entry->second.is_stalled || entry->second.undetermined_time) return {};
  auto& [name, job] = *entry;
  const StallEvent::Kind kind = is_hung(job) ? kHang : kStall;
  // The report of another job may have replaced the saved one.
  const bool needs_report =
      std::exchange(job.reported_kind, kind) != kind || (is_total && last_reported_job_ != name);
  if (needs_report) last_reported_job_ = name;
  return {kind, name, is_total, needs_report};
}

bool StallTracker::add_job_end(TimePoint now, TimePoint end_time) {
  job_end_time_ = std::max(job_end_time_.value_or(end_time), end_time);
  return now - end_time < timeout_;
}

TimePoint StallTracker::get_next_round_time(TimePoint now) const {
  TimePoint time = now + get_interval();
  for (const auto& [name, job] : jobs_) {
    if (!job.window) {
      time = std::min(time, job.next_window_time);
    } else if (job.window->sample.duration < timeout_) {
      time = std::min(time, job.window->sample_time + timeout_ - job.window->sample.duration);
    }
  }
  return time;
}

}  // namespace tgfs::stacks
