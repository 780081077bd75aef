#include "provider/process/evidence/thread_tracker.h"

#include <algorithm>
#include <set>

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::WaitKind;

constexpr size_t kMaxSituationCount = 64;
constexpr size_t kMaxLoopLocationCount = 8;
constexpr double kMinRecurrence = 0.25;
// Less is a retry loop's messages, or its reads of a small file.
constexpr uint64_t kMinProgressIoBytes = 16 << 10;
constexpr uint64_t kMaxLogLineBytes = 400;
constexpr size_t kMinNovelPageCount = 2;
// An interpreter's reference counts and free lists change this many pages without any progress.
constexpr size_t kMinInterpreterNovelPageCount = 64;

bool is_program_line(const FrameSample& frame, std::string_view line) {
  return !frame.is_system && !evidence::is_standard_library_frame(line) && line != "_start" &&
         !line.starts_with("[truncated") && !line.starts_with("[inferred") && !line.starts_with("[signal");
}

}  // namespace

void ThreadTracker::add_round(std::span<const ThreadSample> samples, const ThreadCounters& counters) {
  if (round_count_ == 0) first_counters_ = counters;
  if (round_count_ > 0 && last_counters_.received_byte_count > 0 &&
      counters.received_byte_count > last_counters_.received_byte_count) {
    ++receiving_round_count_;
  }
  last_counters_ = counters;
  const WaitKind first_wait = samples.front().wait.kind;
  stopped_round_count_ = first_wait == WaitKind::kStopped ? stopped_round_count_ + 1 : 0;
  if (first_wait == WaitKind::kNone) ++running_round_count_;
  for (const ThreadSample& sample : samples) add_sample(sample);
  ++round_count_;
}

void ThreadTracker::add_sample(const ThreadSample& sample) {
  evidence::Thread thread{.wait = sample.wait};
  std::vector<size_t> frame_indexes;  // By line.
  for (size_t index = 0; index < sample.frames.size(); ++index) {
    const auto& lines = sample.frames[index].lines;
    thread.frames.insert(thread.frames.end(), lines.begin(), lines.end());
    frame_indexes.resize(thread.frames.size(), index);
  }
  const auto call = evidence::find_waiting_call(thread.frames);
  const bool is_in_blocking_call = call && call->kind != CallKind::kPoll;
  const bool is_running = sample.wait.kind == WaitKind::kNone;
  const std::span inner_lines = std::span(thread.frames).last(std::min<size_t>(thread.frames.size(), 3));
  const bool reads_clock = std::ranges::any_of(inner_lines, evidence::is_clock_frame);

  ++sample_count_;
  if (call) {
    ++(is_in_blocking_call ? blocking_call_count_ : poll_call_count_);
    if (is_running && std::ranges::any_of(inner_lines, evidence::is_transfer_frame)) ++transfer_count_;
  } else if (is_running) {
    ++(reads_clock ? clock_count_ : computing_count_);
  } else if (sample.wait.kind == WaitKind::kGil) {
    ++gil_wait_count_;
  } else {
    ++(sample.wait.timeout_ms || sample.wait.kind == WaitKind::kSleep ? timed_wait_count_
                                                                      : untimed_wait_count_);
  }

  size_t program_line_count = call ? call->frame_index : thread.frames.size();
  while (program_line_count > 0 && !is_program_line(sample.frames[frame_indexes[program_line_count - 1]],
                                                    thread.frames[program_line_count - 1])) {
    --program_line_count;
  }
  for (size_t index = program_line_count; index-- > 0;) {
    const FrameSample& frame = sample.frames[frame_indexes[index]];
    if (!is_program_line(frame, thread.frames[index])) continue;
    if (thread.location.empty() || !frame.is_installed) thread.location = thread.frames[index];
    if (!frame.is_installed) break;
  }
  // The frames of a library that waits hold its own counters and deadlines.
  const size_t program_frame_count = program_line_count == 0 ? 0 : frame_indexes[program_line_count - 1] + 1;
  record_state(sample, is_running && !call ? sample.frames.size() : program_frame_count, is_in_blocking_call);

  if (call) {
    thread.frames.resize(call->frame_index + 1);
    thread.frames.back() = std::string(evidence::get_function_name(thread.frames.back()));
    // How the library waits differs from sample to sample.
    if (thread.wait.kind != WaitKind::kStopped && thread.wait.kind != WaitKind::kFile) thread.wait = {};
  }
  const std::string key =
      fmt::format("{}\n{}", static_cast<int>(thread.wait.kind), fmt::join(thread.frames, "\n"));
  if (situations_.size() >= kMaxSituationCount && !situations_.contains(key) && !call && is_running) return;
  if (situations_.size() >= 2 * kMaxSituationCount && !situations_.contains(key))
    situations_.erase(situations_.begin());
  Situation& situation = situations_[key];
  if (situation.sample_count++ == 0 || situation.last_round != round_count_) ++situation.round_count;
  situation.last_round = round_count_;
  situation.is_in_call = call.has_value();
  situation.thread = std::move(thread);
}

void ThreadTracker::record_state(const ThreadSample& sample, size_t frame_count, bool is_in_blocking_call) {
  const std::span frames = std::span(sample.frames).first(frame_count);
  size_t first_native_index = 0;  // The native frames between interpreted ones hold only temporary objects.
  for (size_t index = 0; index < frames.size(); ++index) {
    if (frames[index].is_interpreted) first_native_index = index + 1;
  }
  is_interpreted_ |= first_native_index > 0;
  has_hidden_state_ |= (!sample.has_all_registers && first_native_index < frames.size()) ||
                       std::ranges::any_of(sample.frames, &FrameSample::is_event_loop);

  StateSample state;
  StateSample registers;
  StateSample data;
  uint64_t callers = 0;  // A variable is the same only under the same callers.
  for (size_t index = 0; index < frames.size(); ++index) {
    const FrameSample& frame = frames[index];
    callers = combine_digests(callers, frame.function);
    state.position = combine_digests(combine_digests(state.position, frame.function), frame.instruction);
    if (index < first_native_index && !frame.is_interpreted) continue;
    for (const auto& [key, value] : frame.variables) state.values.emplace_back(callers + 2 * key, value);
    for (const auto& [key, value] : frame.data) data.values.emplace_back(callers + key, value);
    tests_condition_ |= frame.tests_condition;
    for (const auto& [key, value] : frame.registers) {
      state.values.emplace_back(callers + 2 * key + 1, value);
      registers.values.emplace_back(state.position + key, value);
    }
  }
  history_.add_sample(round_count_, state);
  data_history_.add_sample(round_count_, data);
  if (is_in_blocking_call) register_history_.add_sample(round_count_, registers);
}

bool ThreadTracker::has_run() const {
  return running_round_count_ > 0 || last_counters_.wake_count != first_counters_.wake_count ||
         history_.get_position_count() > 1;
}

bool ThreadTracker::is_active_program_thread() const {
  return has_run() && std::ranges::any_of(situations_, [](const auto& entry) {
           return !entry.second.thread.location.empty();
         });
}

bool ThreadTracker::is_busy(const ProcessActivity& process) const {
  return 2 * running_round_count_ > round_count_ ||
         4 * (last_counters_.cpu_time_ns - first_counters_.cpu_time_ns) > process.duration_ns;
}

bool ThreadTracker::is_sleeping_poller(const ProcessActivity& process) const {
  return process.is_main_thread && process.has_library_change && !process.has_traffic &&
         blocking_call_count_ + poll_call_count_ + untimed_wait_count_ == 0 &&
         last_counters_.wake_count > first_counters_.wake_count && !is_busy(process);
}

bool ThreadTracker::has_moved_data(const ProcessActivity& process) const {
  const uint64_t read_count = last_counters_.read_byte_count - first_counters_.read_byte_count;
  const uint64_t written_count = last_counters_.written_byte_count - first_counters_.written_byte_count;
  if (receiving_round_count_ > 1 || read_count + written_count >= kMinProgressIoBytes) return true;
  if (tests_condition_ || written_count == 0 || last_counters_.wake_count <= first_counters_.wake_count)
    return false;
  // A worker process takes a task and returns a result.
  return (process.is_child && read_count > 0) ||
         written_count / (last_counters_.wake_count - first_counters_.wake_count) > kMaxLogLineBytes;
}

bool ThreadTracker::has_recurred() const {
  return history_.compute_recurrence(round_count_ - 1) >= kMinRecurrence;
}

Activity ThreadTracker::classify_activity(const ProcessActivity& process) const {
  if (round_count_ < 2) return Activity::kUnknown;
  if (stopped_round_count_ > 0) return stopped_round_count_ > 1 ? Activity::kIdle : Activity::kChanges;
  // A thread that waits for the GIL wakes every few milliseconds.
  if (!has_run() || (2 * gil_wait_count_ > sample_count_ && history_.get_position_count() == 1))
    return Activity::kIdle;
  if (blocking_call_count_ > 0) return classify_blocking_calls(process);

  const bool has_data = has_moved_data(process);
  if (has_data && !has_recurred()) return Activity::kAdvances;
  // A loop around a test of a request waits, although it may count its attempts.
  if (is_sleeping_poller(process)) return Activity::kRepeats;
  if (poll_call_count_ > 0 && 2 * computing_count_ < sample_count_ && untimed_wait_count_ == 0 &&
      process.novel_page_count < kMinInterpreterNovelPageCount) {
    return Activity::kRepeats;
  }
  const Activity activity = is_busy(process) ? classify_busy_loop(process) : classify_sleeping_loop(process);
  return activity == Activity::kRepeats && has_data ? Activity::kChanges : activity;
}

Activity ThreadTracker::classify_blocking_calls(const ProcessActivity& process) const {
  if (register_history_.has_changed_value()) return Activity::kAdvances;
  if (history_.get_position_count() > 1)
    return has_recurred() && history_.count_monotonic_series() == 0 ? Activity::kChanges
                                                                    : Activity::kAdvances;
  if (history_.has_changed_value() && !process.has_other_active_thread) return Activity::kAdvances;
  return 2 * transfer_count_ > sample_count_ ? Activity::kChanges : Activity::kIdle;
}

Activity ThreadTracker::classify_busy_loop(const ProcessActivity& process) const {
  // It is runnable, but got no CPU time.
  if (last_counters_.cpu_time_ns == first_counters_.cpu_time_ns) return Activity::kChanges;
  const bool has_novel_pages =
      process.novel_page_count >= (is_interpreted_ ? kMinInterpreterNovelPageCount : kMinNovelPageCount);
  if (has_recurred() && clock_count_ == 0) {
    // An interpreter's variables do not show the state of a built-in function or of an array.
    const bool has_hidden_state = is_interpreted_ && (has_novel_pages || history_.get_position_count() == 1);
    return has_hidden_state ? Activity::kChanges : Activity::kRepeats;
  }
  if (has_novel_pages && !process.has_other_active_thread) return Activity::kAdvances;
  // A counter alone is no progress, and neither is the time that a loop reads from a clock.
  const size_t series_count = history_.count_monotonic_series();
  const size_t result_count = series_count + (history_.has_varying_result() || has_novel_pages ? 1 : 0);
  // Every comparison with a NaN is false, so a loop whose only other change is its counter cannot converge.
  if (result_count == 1 && !has_novel_pages && clock_count_ == 0 && history_.has_constant_nan())
    return Activity::kRepeats;
  const size_t min_result_count = 4 * clock_count_ > sample_count_ ? 5 : 2;
  return series_count > 0 && result_count >= min_result_count ? Activity::kAdvances : Activity::kChanges;
}

Activity ThreadTracker::classify_sleeping_loop(const ProcessActivity& process) const {
  const bool has_changed = history_.has_changed_value() || history_.get_position_count() > 1;
  if (untimed_wait_count_ > timed_wait_count_) {
    // Only an event ends a wait without a timeout.
    if (has_changed && !has_recurred()) return Activity::kAdvances;
    const bool awaits_data = std::ranges::any_of(situations_, [](const auto& entry) {
      return entry.second.thread.wait.kind == WaitKind::kPipe ||
             entry.second.thread.wait.kind == WaitKind::kSocket;
    });
    return awaits_data || has_changed ? Activity::kChanges : Activity::kRepeats;
  }
  const bool has_novel_pages =
      !process.has_other_active_thread &&
      process.novel_page_count >= (is_interpreted_ ? kMinInterpreterNovelPageCount : 1);
  // A loop that sleeps, moves no data and tests a condition is waiting, whatever it counts.
  const bool has_new_data = data_history_.has_changed_value();
  if (tests_condition_ && !has_new_data && !has_novel_pages && !has_hidden_state_ && !process.has_traffic)
    return Activity::kRepeats;
  if (!tests_condition_ && has_new_data && !process.has_other_active_thread && process.is_main_thread &&
      history_.count_monotonic_series() > 0) {
    return Activity::kAdvances;
  }
  const bool repeats = has_recurred() && history_.count_monotonic_series() == 0;
  return repeats && !has_novel_pages && !has_hidden_state_ ? Activity::kRepeats : Activity::kChanges;
}

evidence::Thread ThreadTracker::describe_thread(const ProcessActivity& process) const {
  if (situations_.empty()) return {};
  const auto get_weight = [&](const auto& entry) {
    const Situation& situation = entry.second;
    const bool is_stopped = situation.thread.wait.kind == WaitKind::kStopped;
    return std::tuple(is_stopped == (stopped_round_count_ > 0), situation.is_in_call, situation.round_count,
                      situation.sample_count);
  };
  evidence::Thread thread = std::ranges::max_element(situations_, {}, get_weight)->second.thread;
  thread.activity = classify_activity(process);
  thread.is_busy = blocking_call_count_ + poll_call_count_ < sample_count_ / 2 + 1 && is_busy(process);
  if (thread.activity == Activity::kRepeats && is_sleeping_poller(process)) {
    thread.frames.emplace_back(evidence::kUnseenPollFrame);
  } else if (thread.activity == Activity::kRepeats && poll_call_count_ == 0) {
    std::set<std::string> locations;
    for (const auto& [key, situation] : situations_) {
      const std::string& location = situation.thread.location;
      if (locations.size() < kMaxLoopLocationCount && !location.empty() && location != thread.location)
        locations.insert(location);
    }
    thread.loop_locations.assign(locations.begin(), locations.end());
  }
  return thread;
}

}  // namespace tgfs::process
