#include "provider/process/evidence/process_observer.h"

#include <algorithm>
#include <thread>

#include "provider/process/stop_state.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::MemoryChange;
using evidence::Volume;
using evidence::WaitKind;
using Owner = MemoryBlock::Owner;

constexpr size_t kLoopSampleCount = 32;
constexpr size_t kCallSampleCount = 4;
constexpr size_t kTimerSampleCount = 6;
constexpr Duration kTimerSampleGap = std::chrono::milliseconds(5);
constexpr uint32_t kTimerRoundCount = 16;
constexpr uint64_t kMaxPollingSleepMs = 100;
constexpr Duration kSampleGap = std::chrono::microseconds(100);
// In one read. Both fit in the default interval between reads, but the first doubles for a large process.
constexpr Duration kMinVerificationTime = std::chrono::milliseconds(120);
constexpr int kMaxDoublingCount = 4;
constexpr Duration kMaxSamplingTime = std::chrono::milliseconds(160);
// A stop and the return to the sleep are two voluntary context switches.
constexpr uint64_t kSwitchesPerStop = 2;
// The allocator of a runtime changes fewer pages than this without any progress.
constexpr size_t kMinComputedPageCount = 8;
constexpr size_t kMinRuntimePageCount = 64;

ThreadCounters read_thread_counters(const Process& process, pid_t thread_id) {
  const std::string io = process.read_thread_file(thread_id, "io").value_or("");
  const auto get_number = [&](std::string_view name) {
    return parse_leading_number(find_field(io, name).value_or(""));
  };
  // Read first, so that a concurrent stop is never taken for a wake.
  const uint64_t sleep_count = read_thread_status(process, thread_id).value_or(ThreadStatus()).sleep_count;
  return {read_thread_cpu_time(process, thread_id),
          static_cast<int64_t>(sleep_count - kSwitchesPerStop * count_interrupted_sleeps(thread_id)),
          get_number("rchar"), get_number("wchar"), get_number("read_bytes") + get_number("write_bytes")};
}

}  // namespace

Status ProcessObserver::start_round(const Process& process, ModuleCache& modules, ChannelScanner& channels,
                                    const PeerResolver& resolve_peer, QueryContext& queries,
                                    TimePoint read_time) {
  commit_samples();
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  RemoteMemory& memory = address_space->get_memory();
  ThreadSampler sampler(process, *address_space, channels, resolve_peer);
  sampler.set_deadline(queries.get_times().deadline);

  const python::Interpreter* interpreter = sampler.find_interpreter();
  has_interpreter_ = interpreter != nullptr;
  if (needs_memory_verification()) {
    if (!verifier_) {
      verifier_ = std::make_unique<MemoryVerifier>(
          has_interpreter_ ? std::optional(python::HeapDigester(*interpreter, memory)) : std::nullopt);
    }
    const TimePoint start_time = Clock::now();
    const TimePoint pause_time = start_time + std::min(kMinVerificationTime * (1 << paused_pass_count_),
                                                       (queries.get_times().deadline - start_time) / 3);
    verifier_->continue_pass(memory, list_writable_memory(process, thread_memory_), round_count_, pause_time);
    if (Clock::now() >= pause_time && paused_pass_count_ < kMaxDoublingCount) ++paused_pass_count_;
    for (auto& [thread_id, observed] : threads_)
      observed.tracker.verify_memory(verifier_->get_epoch(), verifier_->get_verified_round());
  }

  // Before the samples, whose stops the threads take a while to return from.
  for (const pid_t thread_id : sampler.get_thread_ids())
    threads_[thread_id].pending_counters = read_thread_counters(process, thread_id);
  auto sampled_threads = sampler.sample_threads(verifier_.get());
  if (!sampled_threads) return forward_error(sampled_threads);
  // On a slow host, the passes would leave a loop too few samples to recur.
  const Duration min_sampling_time =
      kMaxSamplingTime / 8 * (1 << std::min(2 * paused_pass_count_, kMaxDoublingCount + 1));
  const TimePoint now = Clock::now();
  const TimePoint deadline =
      std::max(read_time + kMaxSamplingTime,
               now + std::min(min_sampling_time, (queries.get_times().deadline - now) / 3));
  sampler.set_deadline(deadline + kMaxSamplingTime / 2);
  FrameNamer namer(queries);
  std::map<pid_t, ObservedThread> live_threads;
  for (SampledThread& thread : *sampled_threads) {
    ObservedThread& observed = live_threads[thread.thread_id] = std::move(threads_[thread.thread_id]);
    observed.index = thread.index;
    namer.name_frames(thread.sample);
    observed.pending_samples.push_back(std::move(thread.sample));
  }
  threads_ = std::move(live_threads);
  if (!verifier_) thread_memory_ |= sampler.list_thread_memory();

  // Once the main thread advances, more evidence would only slow it.
  if (describe_thread(threads_[sampled_threads->front().thread_id]).activity != Activity::kAdvances) {
    for (const SampledThread& thread : *sampled_threads)
      take_more_samples(sampler, thread.thread_id, threads_[thread.thread_id], deadline);
    if (pages_) pages_->add_round(memory);
  }
  sample_between_sleeps(sampler, sampled_threads->front().thread_id, deadline);
  if (round_count_++ == 0) {
    first_round_time_ = read_time;
    pages_.emplace(memory, list_writable_memory(process, thread_memory_));
  }
  const auto table = channels.get_recent_table();
  if (const auto count = table->byte_counts.find(process.get_pid()); count != table->byte_counts.end()) {
    first_socket_byte_count_ = std::min(first_socket_byte_count_.value_or(UINT64_MAX), count->second);
    socket_traffic_ =
        classify_volume(count->second - *first_socket_byte_count_, read_time - first_round_time_);
  }
  return reserve_memory();
}

Status ProcessObserver::reserve_memory() {
  if (!reservation_) reservation_ = std::make_unique<MemoryReservation>(get_process_budget());
  size_t byte_count = pages_->count_bytes() + (verifier_ ? verifier_->count_bytes() : 0);
  for (const auto& [thread_id, observed] : threads_)
    byte_count += sizeof(observed) + observed.tracker.count_bytes();
  Status status = reservation_->resize(byte_count);
  if (!status) *this = {};
  return status;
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
    if (observed.pending_samples.empty()) continue;
    observed.tracker.add_round(round_count_ - 1, std::exchange(observed.pending_samples, {}),
                               observed.pending_counters, verifier_ ? verifier_->get_epoch() : std::nullopt);
  }
}

void ProcessObserver::take_more_samples(ThreadSampler& sampler, pid_t thread_id, ObservedThread& observed,
                                        TimePoint deadline) {
  std::vector<ThreadSample>& samples = observed.pending_samples;
  const auto take_sample = [&] {
    auto threads = sampler.sample_threads(verifier_.get(), thread_id);
    if (!threads || threads->empty()) return false;
    samples.push_back(std::move(threads->front().sample));
    return true;
  };
  const evidence::Thread thread = describe_thread(observed);
  // A counter of a sleeping loop may be in a register that only a stop reveals.
  if (samples.front().wait.kind != WaitKind::kNone && verifier_ &&
      observed.tracker.needs_memory_verification() && take_sample())
    samples.erase(samples.begin());
  const bool is_waiting =
      evidence::find_waiting_call(samples.front().lines) || (round_count_ > 0 && !thread.is_busy);
  // Further samples of one sleep would be equal.
  const auto has_run = [](const evidence::Wait& wait) {
    return wait.kind == WaitKind::kNone || wait.timeout_ms == 1;
  };
  while (samples.size() < (is_waiting ? kCallSampleCount : kLoopSampleCount) &&
         has_run(samples.back().wait) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kSampleGap);
    if (!take_sample()) return;
  }
}

void ProcessObserver::sample_between_sleeps(ThreadSampler& sampler, pid_t thread_id, TimePoint deadline) {
  ObservedThread& observed = threads_[thread_id];
  std::vector<ThreadSample>& samples = observed.pending_samples;
  const evidence::Wait& wait = samples.back().wait;
  if (round_count_ >= kTimerRoundCount || observed.tracker.has_polled()) {
    poll_timer_.reset();
  } else if (poll_timer_) {
    for (size_t count = 0; count < kTimerSampleCount; std::this_thread::sleep_for(kTimerSampleGap)) {
      if (auto sample = sampler.take_timer_sample(*poll_timer_)) {
        samples.insert(samples.begin(), std::move(*sample));
        ++count;
      }
      if (count == 0 || Clock::now() >= deadline) break;
    }
  } else if (wait.kind == WaitKind::kSleep && wait.timeout_ms <= kMaxPollingSleepMs) {
    auto timer = UserModeTimer::create(thread_id);
    if (timer && *timer && (*timer)->can_sample() && (*timer)->arm(0)) poll_timer_ = std::move(*timer);
  }
}

bool ProcessObserver::is_alone(const ObservedThread& observed) const {
  return std::ranges::none_of(threads_, [&](const auto& entry) {
    const ThreadTracker& tracker = entry.second.tracker;
    return &entry.second != &observed && tracker.has_run() && !tracker.is_library_thread();
  });
}

bool ProcessObserver::needs_memory_verification() const {
  const std::vector<evidence::Thread> threads = describe_process().threads;
  // A rank that advances, or that waits for other ranks, needs no proof of a loop.
  if (threads.empty() || threads.front().activity == Activity::kAdvances ||
      threads.front().moved_data == Volume::kBulk ||
      (threads.front().activity == Activity::kIdle && evidence::find_waiting_call(threads.front().frames))) {
    return false;
  }
  return std::ranges::any_of(threads_, [&](const auto& entry) {
    return std::ranges::count(threads, entry.second.index, &evidence::Thread::index) > 0 &&
           entry.second.tracker.needs_memory_verification();
  });
}

evidence::Thread ProcessObserver::describe_thread(const ObservedThread& observed) const {
  const bool is_only_writer = is_alone(observed);
  evidence::Thread thread = observed.tracker.describe_thread(is_only_writer);
  thread.index = observed.index;
  if (thread.memory_change != MemoryChange::kUnknown && verifier_ && verifier_->has_overflowed())
    thread.memory_change = MemoryChange::kOther;
  if (poll_timer_ && thread.index == 0 && thread.activity == Activity::kChanges &&
      thread.wait.kind == WaitKind::kSleep)
    thread.memory_change = MemoryChange::kPending;
  if (!pages_) return thread;
  const PageSample::Changes& variables = pages_->get_changes(Owner::kExecutable);
  const size_t page_count = variables.max_page_count + pages_->get_changes(Owner::kHeap).max_page_count;
  if (thread.is_busy && page_count >= (has_interpreter_ ? kMinRuntimePageCount : kMinComputedPageCount))
    thread.activity = Activity::kAdvances;
  // Samples in one call do not show that the call computes, or that it returns and is made again.
  if (observed.tracker.is_spinning_in_call() && is_only_writer) {
    const bool counts_calls = variables.round_count > 1 && pages_->get_changes(Owner::kShared).has_any;
    if (page_count >= kMinComputedPageCount || (variables.has_any && !observed.tracker.has_static_library()))
      thread.moved_data =
          std::max(thread.moved_data,
                   page_count >= kMinRuntimePageCount || counts_calls ? Volume::kBulk : Volume::kLittle);
  }
  return thread;
}

evidence::Evidence ProcessObserver::describe_process() const {
  evidence::Evidence evidence;
  if (!pages_) return evidence;
  std::set<int64_t> awaited_indexes;
  for (const auto& [thread_id, observed] : threads_) {
    const evidence::Peer peer = evidence.threads.emplace_back(describe_thread(observed)).wait.peer;
    if (peer.kind == evidence::Peer::Kind::kThread) awaited_indexes.insert(peer.number);
  }
  std::ranges::sort(evidence.threads, {}, &evidence::Thread::index);
  awaited_indexes.insert(evidence.threads.front().index);
  std::erase_if(evidence.threads, [&](const evidence::Thread& thread) {
    const bool is_working =
        (thread.is_busy && thread.activity != Activity::kRepeats) || thread.moved_data == Volume::kBulk;
    const bool was_signaled = thread.wait.kind == WaitKind::kCondition && !thread.wait.system_call.empty() &&
                              !thread.wait.timeout_ms && thread.activity > Activity::kIdle;
    const bool may_do_work = !thread.is_library_thread || was_signaled || thread.is_busy ||
                             thread.activity == Activity::kAdvances || thread.wait.kind == WaitKind::kSleep ||
                             thread.wait.kind == WaitKind::kFile;
    // Such as a `threading.Timer`, which has only frames of the standard library.
    const bool is_timer =
        thread.has_pending_timer && std::ranges::any_of(thread.frames, evidence::is_python_frame);
    return !awaited_indexes.contains(thread.index) && !is_working && !is_timer &&
           (thread.location.empty() || !may_do_work);
  });

  // A few bytes on a socket are a heartbeat. Another thread's messages are no evidence about the main thread.
  const ObservedThread& main_thread =
      std::ranges::min_element(threads_, {}, [](const auto& entry) { return entry.second.index; })->second;
  const PageSample::Changes& shared = pages_->get_changes(Owner::kShared);
  if (shared.has_any && main_thread.tracker.has_run())
    evidence.traffic = shared.round_count > 1 && is_alone(main_thread) ? Volume::kBulk : Volume::kLittle;
  if (socket_traffic_ == Volume::kBulk) evidence.traffic = Volume::kBulk;
  return evidence;
}

}  // namespace tgfs::process
