#include "provider/process/evidence/process_observer.h"

#include <algorithm>
#include <thread>

#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::WaitKind;

// A cycle of a few hundred states then recurs, and a thread that spends a tenth of its time outside a
// communication call is seen there.
constexpr size_t kLoopSampleCount = 48;
constexpr size_t kCallSampleCount = 6;
constexpr Duration kSampleGap = std::chrono::microseconds(100);
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(60);  // For all threads of a process.
// On a saturated core each sample waits for the scheduler. With only a few samples a round, a loop that
// repeats its states would be seen to do so only by chance.
constexpr Duration kStarvedSampleTime = std::chrono::milliseconds(3);
constexpr size_t kStarvedSampleCount = 16;
constexpr Duration kMaxStarvedReadDuration = std::chrono::milliseconds(800);
// A stop and the return to the sleep are two voluntary context switches.
constexpr uint64_t kSwitchesPerWake = 2;

bool has_native_program_frame(const ThreadSample& sample) {
  const auto frame = std::find_if(
      sample.frames.rbegin(), sample.frames.rend(),
      [](const FrameSample& candidate) { return candidate.is_interpreted || !candidate.is_system; });
  return frame != sample.frames.rend() && !frame->is_interpreted && !frame->is_installed;
}

std::optional<evidence::Call> find_call(const ThreadSample& sample) {
  std::vector<std::string> lines;
  for (const FrameSample& frame : sample.frames)
    lines.insert(lines.end(), frame.lines.begin(), frame.lines.end());
  return evidence::find_waiting_call(lines);
}

}  // namespace

ThreadCounters read_thread_counters(const Process& process, pid_t thread_id) {
  const auto read_text = [&](std::string_view name) {
    return process.read_thread_file(thread_id, name).value_or("");
  };
  const auto get_number = [](const std::string& text, std::string_view name) {
    return parse_leading_number(find_field(text, name).value_or(""));
  };
  const std::string io = read_text("io");
  return {.cpu_time_ns = static_cast<uint64_t>(read_thread_cpu_time(process, thread_id).count()),
          .wake_count = read_thread_status(process, thread_id).value_or(ThreadStatus()).sleep_count,
          .read_byte_count = get_number(io, "rchar"),
          .written_byte_count = get_number(io, "wchar")};
}

Status ProcessObserver::start_round(const Process& process, ModuleCache& modules, ChannelScanner& channels,
                                    const PeerResolver& resolve_peer, QueryContext& queries,
                                    TimePoint read_time) {
  commit_samples();
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  ThreadSampler sampler(process, *address_space, modules, channels, resolve_peer);
  auto sampled_threads = sampler.sample_threads();
  if (!sampled_threads) return forward_error(sampled_threads);
  const TimePoint now = Clock::now();
  if (round_count_ == 0) first_round_time_ = now;
  duration_ = now - first_round_time_;

  FrameNamer namer(queries);
  std::vector<uint64_t> stack_pointers;
  bool needs_pages = round_count_ == 0;
  for (SampledThread& thread : *sampled_threads) {
    ObservedThread& observed = threads_[thread.thread_id];
    observed.index = thread.index;
    observed.last_round = round_count_;
    observed.pending_counters = read_thread_counters(process, thread.thread_id);
    observed.pending_counters.wake_count -= observed.caused_wake_count;
    observed.pending_counters.received_byte_count = thread.received_byte_count;
    namer.name_frames(thread.sample);
    observed.pending_samples.push_back(std::move(thread.sample));
    take_more_samples(sampler, thread.thread_id, observed, now + kMaxBurstDuration,
                      read_time + kMaxStarvedReadDuration);
    stack_pointers.push_back(thread.stack_pointer);
    // The kernel writes the current CPU's number next to the thread's own variables.
    stack_pointers.push_back(observed.thread_pointer);
    needs_pages |= observed.tracker.needs_pages();
  }
  std::erase_if(threads_, [&](const auto& entry) { return entry.second.last_round != round_count_; });

  if (needs_pages) {
    data_pages_.add_round(process, address_space->get_memory(), stack_pointers);
    library_pages_.add_round(process, address_space->get_memory(), stack_pointers);
  }
  if (!shared_pages_.has_change())
    shared_pages_.add_round(process, address_space->get_memory(), stack_pointers);
  const auto table = channels.get_recent_table();
  if (const auto count = table->received_byte_counts.find(process.get_pid());
      count != table->received_byte_counts.end()) {
    if (round_count_ == 0) first_received_byte_count_ = count->second;
    has_received_data_ |= count->second != first_received_byte_count_;
  }
  ++round_count_;
  return {};
}

void ProcessObserver::finish_round(QueryContext& queries) {
  FrameNamer namer(queries);
  for (auto& [thread_id, observed] : threads_) {
    for (ThreadSample& sample : observed.pending_samples) namer.name_frames(sample);
  }
  if (!queries.has_missing_answers() || queries.has_expired()) commit_samples();
}

void ProcessObserver::commit_samples() {
  for (auto& [thread_id, observed] : threads_) {
    if (!observed.pending_samples.empty())
      observed.tracker.add_round(std::exchange(observed.pending_samples, {}), observed.pending_counters);
  }
}

void ProcessObserver::take_more_samples(ThreadSampler& sampler, pid_t thread_id, ObservedThread& observed,
                                        TimePoint deadline, TimePoint starvation_deadline) {
  std::vector<ThreadSample>& samples = observed.pending_samples;
  const auto take_sample = [&] {
    auto threads = sampler.sample_threads(thread_id);
    if (!threads || threads->empty()) return false;
    observed.thread_pointer = threads->front().thread_pointer;
    if (threads->front().was_woken) observed.caused_wake_count += kSwitchesPerWake;
    samples.push_back(std::move(threads->front().sample));
    return true;
  };
  const auto call = find_call(samples.front());
  if (samples.front().wait.kind != WaitKind::kNone) {
    // A counter of a sleeping loop may be in a register that only a stop reveals.
    const bool lacks_registers = !call && !samples.front().has_all_registers &&
                                 samples.front().wait.timeout_ms && has_native_program_frame(samples.front());
    if (lacks_registers && take_sample()) samples.erase(samples.begin());
    return;
  }
  const size_t count = call && call->kind != evidence::CallKind::kPoll ? kCallSampleCount : kLoopSampleCount;
  const TimePoint start_time = Clock::now();
  const auto has_time = [&] {
    const TimePoint now = Clock::now();
    const bool is_starved = !call && samples.size() < kStarvedSampleCount &&
                            now - start_time > kStarvedSampleTime * static_cast<int>(samples.size());
    return now < (is_starved ? std::max(deadline, starvation_deadline) : deadline);
  };
  // Further samples of a thread that has gone to sleep would be equal, and would outweigh the other rounds.
  while (samples.size() < count && samples.back().wait.kind == WaitKind::kNone && has_time()) {
    std::this_thread::sleep_for(kSampleGap);
    if (!take_sample()) return;
  }
}

evidence::Evidence ProcessObserver::describe_process(bool is_child) const {
  const auto active_count = std::ranges::count_if(
      threads_, [](const auto& entry) { return entry.second.tracker.is_active_program_thread(); });
  const bool has_traffic = has_received_data_ || shared_pages_.has_change();
  evidence::Evidence evidence;
  bool has_background_activity = false;
  for (const auto& [thread_id, observed] : threads_) {
    const bool is_active = observed.tracker.is_active_program_thread();
    evidence.threads.push_back(observed.tracker.describe_thread(
        {.duration_ns = static_cast<uint64_t>(std::chrono::nanoseconds(duration_).count()),
         .novel_page_count = data_pages_.get_novel_page_count(),
         .has_other_active_thread = active_count > (is_active ? 1 : 0),
         .is_child = is_child,
         .is_main_thread = observed.index == 0,
         .has_traffic = has_traffic,
         .has_library_change = library_pages_.get_novel_page_count() > 0}));
    evidence.threads.back().index = observed.index;
    has_background_activity |= is_active && observed.index != 0;
  }
  std::ranges::sort(evidence.threads, {}, &evidence::Thread::index);
  // A heartbeat's messages are no evidence about the main thread.
  evidence.has_traffic = has_traffic && !has_background_activity;

  const std::vector<evidence::Thread> all_threads = evidence.threads;
  std::erase_if(evidence.threads, [&](const evidence::Thread& thread) {
    const evidence::Peer self{evidence::Peer::Kind::kThread, thread.index};
    const bool is_awaited = std::ranges::any_of(
        all_threads, [&](const evidence::Thread& waiter) { return waiter.wait.peer == self; });
    const bool is_working = thread.is_busy && thread.activity >= Activity::kChanges;
    return thread.index != all_threads.front().index && thread.location.empty() && !is_awaited && !is_working;
  });
  return evidence;
}

}  // namespace tgfs::process
