#include "provider/process/evidence/process_observer.h"

#include <algorithm>
#include <thread>

#include "base/common/communication_frames.h"
#include "provider/arch/instruction.h"
#include "provider/process/evidence/clock_scan.h"
#include "provider/process/evidence/shared_memory_scan.h"
#include "provider/process/stop_state.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::MemoryChange;
using evidence::Volume;
using evidence::WaitKind;

constexpr size_t kLoopSampleCount = 32;
constexpr size_t kCallSampleCount = 4;
constexpr Duration kSampleGap = std::chrono::microseconds(100);
// In one read. Both fit in the default interval between reads, but the first doubles for a large process, and
// the second does not limit the first quarter of the samples.
constexpr Duration kMinVerificationTime = std::chrono::milliseconds(120);
constexpr int kMaxDoublingCount = 4;
constexpr Duration kMaxSamplingTime = std::chrono::milliseconds(160);
// A stop and the return to the sleep are two voluntary context switches.
constexpr uint64_t kSwitchesPerStop = 2;
// The allocator of a runtime changes fewer pages than this without any progress.
constexpr size_t kMinComputedPageCount = 8;
constexpr size_t kMinRuntimePageCount = 64;

constexpr uint64_t kMaxHeartbeatBytesPerSecond = 256;

// glibc catches 32 and 33.
constexpr uint64_t kUserSignals =
    get_signal_bit(SIGUSR1) | get_signal_bit(SIGUSR2) | get_signal_bit(SIGTERM) | ~(get_signal_bit(34) - 1);

// The kernel shows neither whether a POSIX timer is armed, nor when it expires.
bool may_have_posix_timer(const Process& process) {
  const auto timers = process.read_file("timers");
  return !timers || !timers->empty();
}

ThreadCounters read_thread_counters(const Process& process, pid_t thread_id, bool may_have_timer) {
  const std::string io = process.read_thread_file(thread_id, "io").value_or("");
  const auto get_number = [&](std::string_view name) {
    return parse_leading_number(find_field(io, name).value_or(""));
  };
  // Read first, so that a concurrent stop is never taken for a wake.
  const ThreadStatus status = read_thread_status(process, thread_id).value_or(ThreadStatus());
  return {read_scheduler_counters(process, thread_id),
          static_cast<int64_t>(status.sleep_count - kSwitchesPerStop * count_interrupted_sleeps(thread_id)),
          get_number("rchar"),
          get_number("wchar"),
          get_number("read_bytes") + get_number("write_bytes"),
          get_number("syscr") + get_number("syscw"),
          may_have_timer || (status.caught_signals & get_signal_bit(SIGALRM)) != 0,
          (status.caught_signals & kUserSignals) != 0,
          status.state == 'D' &&
              process.read_thread_file(thread_id, "wchan").value_or("").starts_with("balance_dirty_pages"),
          (status.caught_signals & (get_signal_bit(SIGVTALRM) | get_signal_bit(SIGPROF))) != 0};
}

// A thread that is stopped in a system call is sampled right after that instruction, which has 2 or 4 bytes.
bool is_in_system_call(AddressSpace& address_space, const ThreadSample& sample) {
  return std::ranges::any_of(std::array{2, 4}, [&](uint64_t size) {
    std::array<uint8_t, arch::kMaxInstructionBytes> code{};
    address_space.get_code_memory().read_bytes(sample.registers[unwind::kProgramCounter] - size,
                                               std::as_writable_bytes(std::span(code).first(size)));
    return arch::is_system_call(code);
  });
}

}  // namespace

Status ProcessObserver::start_round(const Process& process, const EvidenceSources& sources,
                                    QueryContext& queries) {
  commit_samples();
  exited_work_.add_round(process);
  if (is_asleep(process)) {
    for (auto& [thread_id, observed] : threads_) observed.tracker.add_idle_round();
  } else if (Status status = sample_process(process, sources, queries); !status) {
    return status;
  }
  for (auto& [thread_id, observed] : threads_) {
    for (ThreadSample& sample : observed.pending_samples) {
      if (sources.reads_socket_timeouts)
        observed.socket_timeouts.add_timeout(process, observed.pending_counters.schedule.run_count,
                                             sample.wait);
    }
  }
  if (round_count_++ == 0) first_round_time_ = sources.read_time;
  uint64_t socket_byte_count = 0;
  for (const auto& [link, descriptor] : sockets_) {
    const auto table = sources.get_sockets();
    if (table->contains(link)) socket_byte_count += table->at(link).byte_count;
    has_uncounted_socket_ |= !table->contains(link) || table->at(link).peer_address.empty();
  }
  min_socket_byte_count_ = std::min(min_socket_byte_count_, socket_byte_count);
  socket_byte_count -= min_socket_byte_count_;
  const Duration duration = sources.read_time - first_round_time_;
  socket_traffic_ = classify_volume(socket_byte_count, duration);
  exceeds_heartbeat_rate_ =
      socket_byte_count > kMaxHeartbeatBytesPerSecond * (1 + duration / std::chrono::seconds(1));

  if (!reservation_)
    reservation_ = std::make_unique<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
  size_t byte_count = (pages_ ? pages_->count_bytes() : 0) + (verifier_ ? verifier_->count_bytes() : 0);
  for (const auto& [thread_id, observed] : threads_)
    byte_count += sizeof(observed) + observed.tracker.count_bytes();
  Status status = reservation_->resize(byte_count);
  if (!status) *this = {};
  return status;
}

bool ProcessObserver::is_asleep(const Process& process) const {
  return round_count_ > 0 && std::ranges::all_of(threads_, [&](const auto& entry) {
           return entry.second.tracker.is_unchanged(read_scheduler_counters(process, entry.first));
         });
}

Status ProcessObserver::sample_process(const Process& process, const EvidenceSources& sources,
                                       QueryContext& queries) {
  auto address_space = open_address_space(process, sources.modules);
  if (!address_space) return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  RemoteMemory& memory = address_space->get_memory();
  // A change of the excluded memory would restart the verification.
  const bool needs_verification = needs_memory_verification();
  ThreadMemory later_memory;
  ThreadSampler sampler(process, *address_space, sources,
                        verifier_ || needs_verification ? later_memory : thread_memory_);
  // Each optional phase gets a third of the time that the read has left.
  const auto get_phase_deadline = [&] {
    return Clock::now() + (queries.get_times().deadline - Clock::now()) / 3;
  };

  const python::Interpreter* interpreter = sampler.find_interpreter();
  has_interpreter_ = interpreter != nullptr;
  if (needs_verification) {
    if (!verifier_) {
      verifier_ = std::make_unique<MemoryVerifier>(
          has_interpreter_ ? std::optional(python::HeapDigester(*interpreter, memory)) : std::nullopt);
    }
    for (const auto& [thread_id, observed] : threads_)
      thread_memory_.addresses -= observed.tracker.get_shared_stack_addresses();
    const TimePoint pause_time =
        std::min(Clock::now() + kMinVerificationTime * (1 << paused_pass_count_), get_phase_deadline());
    verifier_->continue_pass(memory, list_writable_memory(process, thread_memory_), round_count_, pause_time);
    verifier_->check_page_faults(process.read_page_fault_count());
    if (Clock::now() >= pause_time && paused_pass_count_ < kMaxDoublingCount) ++paused_pass_count_;
    for (auto& [thread_id, observed] : threads_)
      observed.tracker.verify_memory(verifier_->get_epoch(), verifier_->get_verified_round());
  }

  const bool may_have_timer = may_have_posix_timer(process);
  // Before the samples, whose stops the threads take a while to return from.
  for (const pid_t thread_id : sampler.get_thread_ids()) {
    has_new_thread_ |= round_count_ > 0 && !threads_.contains(thread_id);
    ObservedThread& observed = threads_[thread_id];
    observed.pending_counters = read_thread_counters(process, thread_id, may_have_timer);
    auto request = observed.tracker.make_probe_request();
    if (request && observed.clock_reads && observed.tracker.has_unattributed_clock_reads())
      request->clock_call_addresses = observed.clock_reads->call_addresses;
    if (request) request->has_uncounted_socket = has_uncounted_socket_ && !observed.tracker.has_polled();
    observed.pending_counters.loop = observed.probe.update_counts(*address_space, thread_id, request);
  }
  auto samples = sampler.sample_threads(verifier_.get(), queries.get_times().deadline);
  if (!samples) {
    std::erase_if(threads_, [](const auto& entry) { return entry.second.tracker.count_bytes() == 0; });
    return forward_error(samples);
  }
  main_thread_id_ = samples->front().thread_id;
  // The memory of a process that never runs does not change.
  const bool has_run = round_count_ > 0 || samples->front().wait.kind == WaitKind::kNone;
  for (ThreadSample& sample : *samples) {
    name_frames(sample, queries);
    ObservedThread& observed = threads_[sample.thread_id];
    if (!observed.clock_reads && observed.tracker.needs_memory_verification())
      observed.clock_reads = find_clock_reads(process, *address_space, sample);
    observed.pending_counters.can_reach_clock_read =
        observed.clock_reads && observed.clock_reads->has_uncounted_read;
    observed.pending_samples.push_back(std::move(sample));
  }
  std::erase_if(threads_, [](const auto& entry) { return entry.second.pending_samples.empty(); });

  // Once the main thread advances, more evidence would only slow it.
  if (describe_thread(threads_[main_thread_id_]).activity == Activity::kAdvances) return {};
  const TimePoint deadline = get_phase_deadline();
  SharedMemoryScanner shared_memory(process, memory);
  for (auto& [thread_id, observed] : threads_) {
    take_more_samples(sampler, observed, sources.read_time, deadline);
    observed.may_await_shared_memory = observed.may_await_shared_memory ||
                                       shared_memory.has_shared_wait(observed.pending_samples.back()) ||
                                       (observed.tracker.is_spinning_in_loop() &&
                                        shared_memory.can_reach_shared_memory(observed.pending_samples));
    if (!observed.tracker.is_spinning_in_loop()) continue;
    for (const ThreadSample& sample : observed.pending_samples)
      observed.makes_system_calls |= is_in_system_call(*address_space, sample);
  }
  if (pages_) pages_->add_round(memory);
  if (!pages_ && has_run) pages_.emplace(memory, list_writable_memory(process, thread_memory_));
  sockets_ = list_descriptors(main_thread_id_);
  if (verifier_) descriptor_state_.add_round(sockets_);
  std::erase_if(sockets_, [](const auto& entry) { return !entry.first.starts_with("socket:"); });
  return {};
}

evidence::Evidence ProcessObserver::finish_round(QueryContext& queries) {
  for (auto& [thread_id, observed] : threads_) {
    for (ThreadSample& sample : observed.pending_samples) name_frames(sample, queries);
  }
  if (!queries.has_missing_answers() || queries.has_expired()) commit_samples();
  return describe_process();
}

void ProcessObserver::commit_samples() {
  for (auto& [thread_id, observed] : threads_) {
    if (observed.pending_samples.empty()) continue;
    observed.tracker.add_round(round_count_ - 1, std::exchange(observed.pending_samples, {}),
                               observed.pending_counters, verifier_ ? verifier_->get_epoch() : std::nullopt);
  }
}

void ProcessObserver::take_more_samples(ThreadSampler& sampler, ObservedThread& observed, TimePoint read_time,
                                        TimePoint deadline) {
  std::vector<ThreadSample>& samples = observed.pending_samples;
  const auto take_sample = [&] {
    auto threads = sampler.sample_threads(verifier_.get(), deadline, samples.front().thread_id);
    if (threads) samples.push_back(std::move(threads->front()));
    return threads.has_value();
  };
  // A counter of a sleeping loop may be in a register that only a stop reveals.
  if (samples.front().wait.kind != WaitKind::kNone && verifier_ &&
      observed.tracker.needs_memory_verification() && take_sample())
    samples.erase(samples.begin());
  const bool is_waiting = evidence::find_waiting_call(samples.front().lines) ||
                          (round_count_ > 0 && !describe_thread(observed).is_busy);
  const size_t max_count = is_waiting && !observed.tracker.is_cycling() ? kCallSampleCount : kLoopSampleCount;
  // A proof needs a number of samples, however long they take on a slow or saturated host.
  const bool is_decisive = samples.front().thread_id == main_thread_id_ || is_alone(observed);
  const size_t min_count = is_decisive && round_count_ > 0 ? max_count / 4 : 0;
  // Further samples of one sleep would be equal.
  while (samples.size() < max_count &&
         (samples.back().wait.kind == WaitKind::kNone || samples.back().wait.timeout_ms == 1) &&
         Clock::now() < (samples.size() < min_count ? deadline : read_time + kMaxSamplingTime)) {
    std::this_thread::sleep_for(kSampleGap);
    if (!take_sample()) return;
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
  // A rank that advances needs no proof of a loop.
  if (threads.empty() || threads.front().activity == Activity::kAdvances ||
      threads.front().moved_data == Volume::kBulk) {
    return false;
  }
  return std::ranges::any_of(threads_, [&](const auto& entry) {
    return entry.second.tracker.needs_memory_verification() &&
           std::ranges::count(threads, describe_thread(entry.second)) > 0;
  });
}

evidence::Thread ProcessObserver::describe_thread(const ObservedThread& observed) const {
  const bool is_only_writer = is_alone(observed);
  evidence::Thread thread = observed.tracker.describe_thread(is_only_writer);
  if (verifier_ && verifier_->has_overflowed() && observed.tracker.needs_memory_verification())
    thread.memory_change = MemoryChange::kOther;
  if (thread.activity != Activity::kIdle && observed.tracker.needs_memory_verification()) {
    thread.may_have_deadline |= descriptor_state_.has_armed_timer();
    // /proc/PID/io counts neither `splice` nor `send` and `recv`.
    if (observed.clock_reads && observed.clock_reads->has_uncounted_transfer)
      thread.moved_data = std::max(thread.moved_data, Volume::kUnknown);
    if (descriptor_state_.has_advanced() || (socket_traffic_ == Volume::kBulk && is_only_writer))
      thread.moved_data = std::max(thread.moved_data, Volume::kLittle);
  }
  thread.may_await_shared_memory = observed.may_await_shared_memory;
  thread.makes_system_calls = observed.makes_system_calls;
  if (const auto epoch = verifier_ ? verifier_->get_epoch() : std::nullopt;
      epoch && observed.tracker.needs_memory_verification())
    thread.memory_read_count = round_count_ - *epoch;
  if (!pages_) return thread;
  if (thread.is_busy &&
      pages_->computed_page_count >= (has_interpreter_ ? kMinRuntimePageCount : kMinComputedPageCount))
    thread.activity = Activity::kAdvances;
  // Samples in one call do not show that the call computes, or that a network adapter fills its buffer.
  const size_t page_count = pages_->changed_page_count;
  if (observed.tracker.is_spinning_in_call() && is_only_writer && page_count >= kMinComputedPageCount)
    thread.moved_data =
        std::max(thread.moved_data, page_count >= kMinRuntimePageCount ? Volume::kBulk : Volume::kLittle);
  return thread;
}

evidence::Evidence ProcessObserver::describe_process() const {
  evidence::Evidence evidence;
  if (round_count_ == 0) return evidence;
  std::set<int64_t> awaited_indexes;
  for (const auto& [thread_id, observed] : threads_) {
    const evidence::Peer peer = evidence.threads.emplace_back(describe_thread(observed)).wait.peer;
    if (peer.kind == evidence::Peer::Kind::kThread) awaited_indexes.insert(peer.number);
  }
  std::ranges::sort(evidence.threads, {}, &evidence::Thread::index);
  awaited_indexes.insert(evidence.threads.front().index);
  const bool awaits_condition = std::ranges::any_of(evidence.threads, [&](const evidence::Thread& thread) {
    return awaited_indexes.contains(thread.index) && thread.wait.kind == WaitKind::kCondition;
  });
  std::erase_if(evidence.threads, [&](const evidence::Thread& thread) {
    const bool is_working =
        (thread.is_busy && thread.activity != Activity::kRepeats) || thread.moved_data == Volume::kBulk;
    const bool was_signaled = thread.wait.kind == WaitKind::kCondition && !thread.wait.system_call.empty() &&
                              !thread.wait.timeout_ms && thread.activity > Activity::kIdle;
    // The timers of a communication library are guards against a hang.
    const bool may_signal_later = awaits_condition && thread.has_pending_timer &&
                                  thread.wait.kind == WaitKind::kCondition &&
                                  std::ranges::none_of(thread.frames, is_communication_frame);
    const bool may_do_work = !thread.is_library_thread || was_signaled || may_signal_later ||
                             thread.is_busy || thread.activity >= Activity::kChanges ||
                             thread.wait.kind == WaitKind::kSleep || thread.wait.kind == WaitKind::kFile;
    // Such as a `threading.Timer` or the worker of a pool, which has only frames of the standard library.
    const bool runs_python = (thread.has_pending_timer || thread.activity > Activity::kIdle) &&
                             std::ranges::any_of(thread.frames, evidence::is_python_frame);
    return !awaited_indexes.contains(thread.index) && !is_working && !runs_python &&
           (thread.location.empty() || !may_do_work);
  });

  evidence.has_unobserved_work = has_new_thread_ || exited_work_.has_exited_work();

  // Another thread's messages are no evidence about the main thread.
  const ObservedThread& main_thread = threads_.at(main_thread_id_);
  if (pages_ && pages_->has_shared_change && main_thread.tracker.has_run())
    evidence.traffic =
        pages_->shared_round_count > 1 && is_alone(main_thread) ? Volume::kBulk : Volume::kLittle;
  // A few bytes on a socket may be the heartbeat of another thread.
  const bool has_other_sender = std::ranges::any_of(threads_, [&](const auto& entry) {
    return entry.first != main_thread_id_ && entry.second.tracker.has_run();
  });
  if (exceeds_heartbeat_rate_ || !has_other_sender)
    evidence.traffic = std::max(evidence.traffic, socket_traffic_);
  return evidence;
}

}  // namespace tgfs::process
