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
  if (std::erase_if(jobs_, [&](const auto& entry) { return !names.contains(entry.first); }) > 0) {
    job_end_time_ = now;
    has_activity_ = true;
  }
  for (const std::string& name : names) has_activity_ |= jobs_.try_emplace(name).second;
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

  const bool may_be_decided =
      sample.is_decidable && sample.duration - window.decided_duration < timeout_ + kMaxInterval;
  if (sample.verdict == Verdict::kProgressing || sample.is_outdated ||
      (sample.verdict == Verdict::kUndetermined && !may_be_decided)) {
    // Sampling slows a job, so it pauses after progress, which may have ended right after the previous
    // sample.
    const bool pauses = sample.verdict == Verdict::kProgressing || is_first_sample;
    job.next_window_time = pauses ? previous_sample_time + timeout_ / kIntervalsPerTimeout : now;
    has_activity_ |= std::exchange(job.is_stalled, false);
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
  if (std::exchange(has_activity_, false) && std::exchange(is_stall_reported_, false)) return {kStallEnd};
  if (jobs_.empty()) return {};
  const bool is_stall = (!job_end_time_ || now - *job_end_time_ >= timeout_) &&
                        std::ranges::all_of(jobs_, [&](const auto& entry) {
                          return entry.second.is_stalled && !entry.second.undetermined_time;
                        });
  auto& [name, job] = *std::ranges::max_element(jobs_, {}, [&](const auto& entry) {
    const auto& window = entry.second.window;
    const bool is_candidate = is_hung(entry.second) && (is_stall || !window->is_hang_reported);
    return std::pair(is_candidate, entry.second.rank_count);
  });
  if (is_hung(job)) {
    const bool needs_report = !std::exchange(job.window->is_hang_reported, true);
    if (is_stall || needs_report) return {is_stall ? kHang : kPartialHang, name, needs_report};
  }
  if (is_stall && !std::exchange(is_stall_reported_, true)) return {kStall, name, true};
  return {};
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
