#include "provider/process/evidence/thread_tracker.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "base/common/communication_frames.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::MemoryChange;
using evidence::Volume;
using evidence::WaitKind;

constexpr uint32_t kMaxStopAttemptCount = 4;
// An interpreter passes thousands of instructions in one iteration of a short loop.
constexpr size_t kMaxProofSampleCount = 256;
constexpr size_t kMaxLoopLocationCount = 8;
constexpr size_t kMaxLibraryNameLength = 160;  // A longer one is a template that only forwards the call.
constexpr uint64_t kMinBulkBytes = 16 << 10;
constexpr uint64_t kMinBulkBytesPerSecond = 1 << 10;
constexpr uint64_t kMaxPollingSleepMs = 1000;
// Of a communication call. PyTorch's defaults, from 5 min on, are guards against a hang.
constexpr uint64_t kMaxCallTimeoutMs = 240'000;
constexpr uint64_t kMaxBreakpointSkidBytes = 64;
constexpr uint64_t kMinPollCount = 8;             // Open MPI reads the clock in one of this many polls.
constexpr size_t kMaxStateCountBetweenPolls = 3;  // More samples without a poll are of a computation.
constexpr uint64_t kReturnedFrameKey = 4095;      // Neither the number of a register nor an address.
// The stops of one round cost a thread less.
constexpr Duration kMinIterationCpuTime = std::chrono::milliseconds(5);

// Whether the thread spins until another thread of its process acts.
bool is_spinning_in_runtime(const ThreadSample& sample) {
  for (size_t index = sample.lines.size(); index-- > 0;) {
    const CodeOrigin origin = sample.frames[sample.frame_indexes[index]].origin;
    const std::string_view name = evidence::get_function_name(sample.lines[index]);
    if (origin != CodeOrigin::kSystem) return origin == CodeOrigin::kThreadRuntime;
    if (name.ends_with("sched_yield") || name.ends_with("pthread_spin_lock")) return true;
  }
  return false;
}

// Returns the number of lines up to the last function of the program that only has a library's prefix.
uint32_t count_program_lines(const ThreadSample& sample) {
  static const re2::LazyRE2 internal_name{"^(ompix?_|opal_|mca_|oshmem_)"};
  static const re2::LazyRE2 unreserved_name{"^(shmem|nccl)"};
  static const re2::LazyRE2 library_name{
      "^(lib.*(mpi|open-pal|shmem|sma|ccl|torch|mca_).*|mca_\\w+_\\w+)\\.so"};
  uint32_t count = 0;
  for (uint32_t index = 0; index < sample.lines.size(); ++index) {
    const std::string& line = sample.lines[index];
    if (!is_communication_frame(line)) continue;
    const auto& file = sample.frames[sample.frame_indexes[index]].frame.file;
    if (file && RE2::PartialMatch(std::string(file->get_name()), *library_name)) break;
    // A public function counts in any file, because its library can be linked statically.
    const auto call = evidence::find_waiting_call(std::span(&line, 1));
    const bool is_internal =
        RE2::PartialMatch(line, *internal_name)
            ? !call || !call->name.starts_with("MPI_")
            : RE2::PartialMatch(line, *unreserved_name) && call && call->kind == CallKind::kInternal;
    if (!is_internal) break;
    count = index + 1;
  }
  return count;
}

// A function of the program that the library calls back, such as a reduction, is no part of the wait.
std::optional<evidence::Call> find_call(const ThreadSample& sample, size_t program_line_count) {
  auto call = evidence::find_waiting_call(sample.lines, program_line_count);
  if (!call) return call;
  const std::span frames = std::span(sample.frames).subspan(sample.frame_indexes[call->frame_index]);
  const auto is_callback = [&](const FrameSample& inner) {
    return inner.origin == CodeOrigin::kProgram && inner.frame.file != frames.front().frame.file &&
           (inner.is_interpreted || inner.frame.file == sample.frames.front().frame.file);
  };
  return std::ranges::any_of(frames, is_callback) ? std::nullopt : call;
}

// Whether `sample` is in a poll, and `location` is in the poll's caller.
bool is_poll_near_location(const ThreadSample& sample, std::string_view location) {
  const auto call = find_call(sample, count_program_lines(sample));
  if (!call || call->kind != CallKind::kPoll || call->frame_index == 0) return false;
  const std::string_view name = evidence::get_function_name(location);
  return name == evidence::get_function_name(sample.lines[call->frame_index - 1]);
}

// Whether a long timeout of the sample's communication call only guards against a hang. A program or package
// can handle the expiry of a call that it has made itself, unlike one that PyTorch makes, except in Gloo,
// which then closes all its connections.
bool is_guard_timeout(const ThreadSample& sample) {
  const auto caller =
      std::ranges::find_if(sample.frames.rbegin(), sample.frames.rend(), &FrameSample::is_interpreted);
  return (caller != sample.frames.rend() && caller->package == "torch") ||
         std::ranges::any_of(sample.lines, [](auto& line) { return line.find("gloo::") != line.npos; });
}

// Whether the last of `frames`, or one of its direct callers in the same package, may read a clock.
bool may_package_read_clock(std::span<const FrameSample> frames) {
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) {
    if (frame->is_interpreted && frame->package != frames.back().package) break;
    if (frame->names_clock) return true;
  }
  return false;
}

// Sets the locations of `thread` from the first `line_count` lines. Returns the number of frames up to the
// innermost location.
size_t find_locations(const ThreadSample& sample, size_t line_count, evidence::Thread& thread) {
  size_t frame_count = 0;
  std::string unnamed_location;
  thread.is_library_thread = true;
  for (size_t index = line_count; index-- > 0 && thread.location.empty();) {
    const std::string& line = sample.lines[index];
    const CodeOrigin origin = sample.frames[sample.frame_indexes[index]].origin;
    if (origin >= CodeOrigin::kSystem || evidence::is_standard_library_frame(line) || line == "_start")
      continue;
    if (frame_count == 0) unnamed_location = line;
    frame_count = std::max(frame_count, sample.frame_indexes[index] + 1);
    thread.is_library_thread &= origin == CodeOrigin::kInstalled;
    if (line.starts_with('[')) continue;
    if (origin == CodeOrigin::kProgram) {
      thread.location = line;
    } else if (thread.library_location.empty() && line.size() <= kMaxLibraryNameLength) {
      thread.library_location = line;
    }
  }
  if (thread.location.empty()) thread.location = std::exchange(thread.library_location, "");
  if (thread.location.empty()) thread.location = unnamed_location;
  return frame_count;
}

// A condition variable counts its own waits. Its futexes are in its last word.
bool is_in_awaited_condition(const ThreadSample& sample, uint64_t address) {
  return sample.registers[unwind::kFirstArgumentRegister] - address < sizeof(pthread_cond_t) &&
         sample.wait.kind == WaitKind::kCondition && std::ranges::any_of(sample.lines, [](auto& line) {
           return line.find("pthread_cond_") != line.npos;
         });
}

// Returns the state of the first `frame_count` frames. The frames of a library that waits hold its own
// counters and deadlines, and the native frames between interpreted ones hold only temporary objects.
StateSample extract_state(const ThreadSample& sample, size_t frame_count, bool has_registers) {
  StateSample state;
  state.time = sample.time;
  if (sample.wait.timeout_ms) state.max_age = std::chrono::milliseconds(*sample.wait.timeout_ms);
  std::vector<uint64_t> instructions;
  size_t first_native_index = 0;
  for (size_t index = 0; index < frame_count; ++index) {
    const FrameSample& frame = sample.frames[index];
    if (frame.instruction != 0) instructions.push_back(frame.instruction);
    if (frame.is_interpreted) first_native_index = index + 1;
    state.words.insert(state.words.end(), frame.variables.begin(), frame.variables.end());
  }
  state.position = digest_values(std::span(instructions));
  uint64_t start = 0;
  uint64_t end = UINT64_MAX;
  if (has_registers) {
    for (size_t index = 0; index < sample.registers.size(); ++index)
      state.words.push_back({index, false, sample.registers[index]});
  } else {
    if (first_native_index == frame_count) return state;
    const unwind::Frame& innermost = sample.frames[frame_count - 1].frame;
    for (const size_t number : unwind::kCalleeSavedRegisters) {
      if (innermost.registers && (*innermost.registers)[number])
        state.words.push_back({number, false, *(*innermost.registers)[number]});
    }
    start = innermost.stack_pointer;
    if (first_native_index > 0) end = sample.frames[first_native_index].frame.frame_address - 1;
  }
  for (size_t index = 0; index < sample.stack_words.size(); ++index) {
    const uint64_t address = sample.stack_address + index * sizeof(uint64_t);
    if (address >= start && address < end && !is_in_awaited_condition(sample, address))
      state.words.push_back({address, false, sample.stack_words[index]});
  }
  return state;
}

bool knows_registers(const FrameSample& sample) {
  return sample.is_interpreted || std::ranges::all_of(unwind::kCalleeSavedRegisters, [&](size_t number) {
           return sample.frame.registers && (*sample.frame.registers)[number];
         });
}

}  // namespace

Volume classify_volume(uint64_t byte_count, Duration duration) {
  const auto seconds = static_cast<uint64_t>(duration / std::chrono::seconds(1));
  if (byte_count >= std::max(kMinBulkBytes, seconds * kMinBulkBytesPerSecond)) return Volume::kBulk;
  return byte_count > 0 ? Volume::kLittle : Volume::kNone;
}

void ThreadTracker::add_round(uint32_t round, std::span<const ThreadSample> samples,
                              const ThreadCounters& counters, std::optional<uint32_t> memory_epoch) {
  const ThreadSample& last_sample = samples.back();
  // On a loaded host, all samples of the first round can fall into one brief run between two sleeps.
  if (round_count_ == 1 && computing_count_ == sample_count_ && !last_sample.wait.system_call.empty() &&
      counters.schedule.cpu_time < counters_.schedule.cpu_time + kMinIterationCpuTime)
    *this = {};
  // Or on one instruction between two polls, to which no later sample is comparable.
  if (round_count_ == 1 && computing_count_ == sample_count_ &&
      frame_history_.get_distinct_state_count() <= kMaxStateCountBetweenPolls &&
      is_poll_near_location(samples.front(), shown_thread_.location)) {
    frame_history_ = {};
    sample_count_ = running_count_ = computing_count_ = copying_count_ = 0;
  }
  if (round_count_++ == 0) {
    first_counters_ = counters_ = counters;
    first_time_ = last_sample.time;
  }
  if (std::exchange(memory_epoch_, memory_epoch) != memory_epoch) {
    full_history_ = {};
    unverified_changes_.clear();
    verified_change_ = Change::kUnknown;
    epoch_counters_ = counters;
  }
  // The timeout of a brief sleep can be overwritten before it is read.
  if (!last_sample.wait.socket_option)
    timer_expiry_ = std::min(
        timer_expiry_, last_sample.time + std::chrono::milliseconds(last_sample.wait.timeout_ms.value_or(0)));
  const bool has_only_computed = !has_polled() && computing_count_ == sample_count_ &&
                                 frame_history_.get_distinct_state_count() > kMaxStateCountBetweenPolls;
  if (!has_polled()) poll_frame_ = counters.loop.poll_function;
  record_transfer(last_sample, counters);
  has_used_cpu_ |= counters.schedule.cpu_time > counters_.schedule.cpu_time + kMinIterationCpuTime;
  counters_ = counters;
  last_time_ = last_sample.time;
  const size_t state_count = frame_history_.get_distinct_state_count();
  std::vector<uint64_t> computing_positions;
  for (const ThreadSample& sample : samples) add_sample(round, sample, computing_positions);
  computation_.add_round(
      round, samples.size(), computing_positions,
      frame_history_.get_distinct_state_count() > state_count + kMaxStateCountBetweenPolls);
  has_computed_before_poll_ |= has_only_computed && has_polled();
  const bool has_iterated =
      mostly_sleeps() ? counters.wake_count > epoch_counters_.wake_count
                      : counters.schedule.cpu_time > epoch_counters_.schedule.cpu_time + kMinIterationCpuTime;
  // The epoch covers half of the observation, unless the timers of a communication library may have started
  // it.
  if (memory_epoch && has_iterated && (has_polled() || is_in_call() || round + 2 >= 2 * *memory_epoch)) {
    const Change change = get_change(full_history_);
    const bool may_still_recur =
        is_busy() && change != Change::kNone && full_history_.get_later_sample_count() < kMaxProofSampleCount;
    if (has_inner_loop() && !has_counter_ && change != Change::kNone && change != Change::kOther) {
      // A counter may count work, so the index of the loop is ignored only if nothing else changes.
      has_counter_ = change != Change::kUnknown;
      unverified_changes_[round] = Change::kUnknown;
    } else if (change == Change::kOther && is_polling() && !full_history_.has_other_change()) {
      // No comparison found this change: the last samples were only at other calls of the loop.
      unverified_changes_[round] = Change::kUnknown;
    } else if (!may_still_recur && change != Change::kUnknown) {
      unverified_changes_[round] = change;
    }
  }
}

void ThreadTracker::verify_memory(std::optional<uint32_t> memory_epoch, uint32_t round) {
  while (memory_epoch == memory_epoch_ && !unverified_changes_.empty() &&
         unverified_changes_.begin()->first < round) {
    verified_change_ = unverified_changes_.extract(unverified_changes_.begin()).mapped();
  }
}

void ThreadTracker::record_transfer(const ThreadSample& sample, const ThreadCounters& counters) {
  MeasuredWait wait = sample.wait;
  const bool has_timeout = std::exchange(wait.timeout_ms, std::nullopt).has_value();
  const bool is_transfer =
      wait.kind == WaitKind::kFile || wait.kind == WaitKind::kPipe || wait.kind == WaitKind::kSocket;
  // The kernel counts a call's bytes only when it returns, and wakes the thread for each part until then.
  const bool has_woken_in_call = !has_timeout && counters.wake_count > counters_.wake_count &&
                                 counters.read_byte_count == counters_.read_byte_count &&
                                 counters.written_byte_count == counters_.written_byte_count &&
                                 (wait.kind != WaitKind::kSocket || wait.byte_count == 0);
  // A signal restarts the call, which only `open` and a socket's own calls do not count.
  const bool may_have_no_data =
      counters.transfer_call_count != counters_.transfer_call_count || wait.system_call.starts_with("open") ||
      (counters.may_have_timer && wait.kind == WaitKind::kSocket) ||
      (counters.is_throttled && counters.storage_byte_count == counters_.storage_byte_count);
  if (is_transfer && evidence::Wait(wait) == last_wait_) {
    // The sender on a Unix socket wakes only when a quarter of its buffer is left.
    const bool has_peer_read = !has_timeout && counters.wake_count <= counters_.wake_count &&
                               wait.queued_byte_count < last_wait_.queued_byte_count;
    if ((has_woken_in_call && !may_have_no_data) || wait.byte_count > last_wait_.byte_count || has_peer_read)
      ++transfer_round_count_;
    has_unexplained_wake_ |= has_woken_in_call && may_have_no_data;
    if (last_wait_.flushed_byte_count > 0 && wait.flushed_byte_count > 0)
      flushed_byte_count_ += wait.flushed_byte_count - last_wait_.flushed_byte_count;
  }
  last_wait_ = std::move(wait);
}

void ThreadTracker::add_sample(uint32_t round, const ThreadSample& sample,
                               std::vector<uint64_t>& computing_positions) {
  const uint32_t program_line_count = count_program_lines(sample);
  const auto call = find_call(sample, program_line_count);
  const bool is_poll = call && call->kind == CallKind::kPoll;
  if (is_poll) poll_frame_ = evidence::get_function_name(sample.lines[call->frame_index]);
  // Without its callers, the sample would seem to be in another call.
  if (call && !sample.is_complete && first_position_) return;
  // The breakpoint counts this return. Its delay attracts samples, which would seem to be another position.
  const uint64_t address = sample.registers[unwind::kProgramCounter];
  if (is_in_call() && !call && !counters_.loop.is_refused && return_address_ != 0 &&
      sample.wait.kind == WaitKind::kNone &&
      std::max(address, return_address_) - std::min(address, return_address_) <= kMaxBreakpointSkidBytes)
    return;
  const bool is_running = sample.wait.kind == WaitKind::kNone;
  evidence::Thread thread{.index = sample.thread_index,
                          .program_frame_count = program_line_count,
                          .wait = sample.wait,
                          .frames = sample.lines};
  thread.has_outside_peer = !call && sample.wait.has_outside_peer;
  thread.is_awaited_at_exit = std::ranges::any_of(sample.frames, &FrameSample::is_awaited_at_exit);
  if (is_running && !call && is_spinning_in_runtime(sample)) thread.wait.kind = WaitKind::kCondition;
  const bool is_waking = is_running && !call && !sample.lines.empty() &&
                         sample.frames.back().origin == CodeOrigin::kSystem &&
                         evidence::is_wait_frame(sample.lines.back());
  const bool is_computing = !call && !is_waking && thread.wait.kind == WaitKind::kNone;
  const std::span inner_lines = std::span(sample.lines).last(std::min<size_t>(sample.lines.size(), 2));
  const bool reads_clock = is_computing && std::ranges::any_of(inner_lines, evidence::is_clock_frame);

  ++sample_count_;
  running_count_ += is_running ? 1 : 0;
  computing_count_ += is_computing && (!reads_clock || !has_polled()) ? 1 : 0;
  stopped_count_ += sample.wait.kind == WaitKind::kStopped ? 1 : 0;
  has_read_clock_ |= reads_clock;
  has_guessed_wait_ |= sample.wait.is_guessed;
  sample_address_ = sample.registers[unwind::kProgramCounter];
  if (!call && !sample.wait.system_call.empty()) wake_address_ = sample_address_;
  if (call) {
    blocking_call_count_ += is_poll ? 0 : 1;
    copying_count_ += is_running && evidence::is_transfer_frame(sample.lines.back()) ? 1 : 0;
    if (const size_t index = sample.frame_indexes[call->frame_index];
        index > 0 && !sample.frames[index - 1].is_interpreted)
      return_address_ = sample.frames[index - 1].instruction;
    thread.frames.resize(call->frame_index + 1);
    thread.frames.back() = std::string(evidence::get_function_name(thread.frames.back()));
    // How the library waits for other ranks differs from sample to sample.
    const WaitKind kind = thread.wait.kind;
    if (kind != WaitKind::kStopped && kind != WaitKind::kFile && kind != WaitKind::kFileLock)
      thread.wait = {};
    if (!is_poll && sample.wait.timeout_ms > kMaxPollingSleepMs &&
        (sample.wait.timeout_ms <= kMaxCallTimeoutMs || !is_guard_timeout(sample)))
      thread.wait.timeout_ms = sample.wait.timeout_ms;
    // Unlike MPI's calls, PyTorch's have a timeout, which the sleep between two attempts does not show.
    has_unknown_call_timeout_ |=
        kind == WaitKind::kSleep && call->name.starts_with("c10d::") && !is_guard_timeout(sample);
  }

  const size_t own_frame_count =
      find_locations(sample, call ? call->frame_index : sample.lines.size(), thread);
  // Between Python and a communication call there are only bindings.
  if (call && evidence::is_python_frame(thread.location)) thread.library_location.clear();
  const size_t frame_count = is_computing ? sample.frames.size() : own_frame_count;
  const FrameSample* own_frame = own_frame_count > 0 ? &sample.frames[own_frame_count - 1] : nullptr;
  is_interpreting_ = own_frame != nullptr && own_frame->is_interpreted;
  // The registers of an interpreter or of the C library, and those that a poll leaves behind, are no
  // variables of the program. A proof needs them all the same.
  const bool runs_own_code =
      !is_interpreting_ && own_frame_count == frame_count && (is_busy() || !has_polled());
  StateSample state = own_frame == nullptr || runs_own_code ? extract_state(sample, frame_count, is_computing)
                                                            : extract_state(sample, own_frame_count, false);
  if (is_computing) computing_positions.push_back(state.position);
  if (thread.is_library_thread && !is_running && sample.wait.kind != WaitKind::kGil) {
    for (const FrameSample& frame : sample.frames) package_counters_.add_variables(frame.variables);
  }
  if (sample.is_complete && !first_position_) first_position_ = state.position;
  has_other_position_ |= sample.is_complete && state.position != first_position_;
  const bool is_cyclic = is_poll && poll_cycle_.add_sample(round, state) && has_inner_loop() && !has_counter_;
  if (is_cyclic) state.cyclic_word_count = state.words.size();
  frame_history_.add_sample(round, std::move(state));
  stack_range_ = {sample.stack_address, sample.stack_address + sample.stack_words.size() * sizeof(uint64_t)};
  // A thread that mostly waits is rarely sampled twice at one point between its waits.
  if (memory_epoch_ && !thread.location.empty() && (!is_computing || is_busy())) {
    const bool has_registers = is_computing || knows_registers(*own_frame);
    state = extract_state(sample, frame_count, is_computing);
    for (const FrameSample& frame : std::span(sample.frames).first(frame_count))
      state.words.insert(state.words.end(), frame.references.begin(), frame.references.end());
    if (is_cyclic) state.cyclic_word_count = state.words.size();
    // The calls between two waits leave what the kernel told them, such as the entries of a directory.
    // Libraries that wait leave their own counters and deadlines.
    if (!is_computing && !call && !has_polled() && !is_interpreting_ &&
        shown_thread_.wait.kind != WaitKind::kCondition)
      state.words.push_back({kReturnedFrameKey, false, sample.returned_frame_digest});
    std::ranges::remove_copy_if(
        sample.memory_words, std::back_inserter(state.words),
        [&](const StateWord& word) { return is_in_awaited_condition(sample, word.key); });
    needs_probed_registers_ |= !has_registers && full_history_.count_bytes() == 0 &&
                               round > *memory_epoch_ + 1 && wake_address_ != 0 && !is_busy() &&
                               !counters_.loop.is_refused;
    if (has_registers || needs_probed_registers_) full_history_.add_sample(round, std::move(state));
    has_unknown_registers_ =
        full_history_.count_bytes() == 0 && round > *memory_epoch_ + kMaxStopAttemptCount;
  }

  const bool is_package_wait = is_interpreting_ && own_frame->origin == CodeOrigin::kInstalled &&
                               sample.wait.timeout_ms &&
                               sample.wait.peer.kind >= evidence::Peer::Kind::kParent &&
                               std::ranges::none_of(sample.frames, &FrameSample::is_event_loop);
  has_package_deadline_ |=
      is_package_wait && may_package_read_clock(std::span(sample.frames).first(own_frame_count));
  is_in_library_wait_ &= is_running || is_package_wait || sample.wait.kind == WaitKind::kGil;
  if (locations_.size() < kMaxLoopLocationCount) locations_.insert(thread.location);
  // A loop is shown where it polls or waits.
  if ((!is_computing && !is_waking) || (is_busy() && !has_polled()) || shown_thread_.frames.empty())
    shown_thread_ = std::move(thread);
}

RangeSet ThreadTracker::get_shared_stack_addresses() const {
  const Change change = frame_history_.get_change(false);
  if (has_run() || is_interpreting_ || change == Change::kNone || change == Change::kUnknown) return {};
  return RangeSet::from_range(stack_range_.begin, stack_range_.end);
}

bool ThreadTracker::is_cycling() const {
  return has_inner_loop() && frame_history_.get_unmatched_sample_count() < kMaxProofSampleCount;
}

Change ThreadTracker::get_recent_change(const StateHistory& history) const {
  // A recurrence before or after a computation says nothing about that computation.
  const Change change = history.get_change(is_busy() && !computation_.get_first_round());
  const bool may_still_match = is_cycling() && history.get_unmatched_sample_count() < kMaxProofSampleCount;
  return change == Change::kOther && may_still_match ? Change::kUnknown : change;
}

Change ThreadTracker::get_change(const StateHistory& history) const {
  const Change change = get_recent_change(history);
  if (change != Change::kClocks) return change;
  return has_polled() || is_in_call() || counters_.loop.clock_read_count > 0 ? Change::kNone
                                                                             : Change::kCounter;
}

bool ThreadTracker::may_have_deadline() const {
  const LoopCounts& loop = counters_.loop;
  if (counters_.can_reach_clock_read || loop.has_clock_call || counters_.may_have_cpu_timer ||
      (has_read_clock_ && is_busy()))
    return true;
  if (loop.is_refused) return has_read_clock_ || mostly_sleeps();
  // These waits read the clock themselves, and so does a polled library in some of its calls.
  const auto is_timed_condition = [](const std::string& frame) {
    return evidence::is_standard_library_frame(frame) && frame.find("::wait_for<") != std::string::npos;
  };
  double reads_per_iteration = shown_thread_.wait.timeout_ms && is_interpreting_ ? 1.05 : 0;
  if (std::ranges::any_of(shown_thread_.frames, is_timed_condition)) reads_per_iteration = 2.05;
  // An interpreter's calls of a clock have no breakpoints, so any read may be the program's.
  if (has_polled() && !evidence::is_python_frame(shown_thread_.location)) reads_per_iteration += 0.75;
  return static_cast<double>(loop.clock_read_count) >
         reads_per_iteration * static_cast<double>(loop.iteration_count);
}

Activity ThreadTracker::classify_activity(bool is_alone) const {
  if (round_count_ < 2) return Activity::kUnknown;
  if (stopped_count_ == sample_count_) {
    // It may have been resumed between two samples.
    const Change change = frame_history_.get_change(false);  // Unknown if it has not run since one sample.
    const bool has_resumed =
        has_other_position_ || has_used_cpu_ || (change != Change::kNone && change != Change::kUnknown);
    return has_resumed ? Activity::kChanges : Activity::kIdle;
  }
  if (!has_run() && !has_other_position_) return Activity::kIdle;
  const Change change = get_recent_change(frame_history_);
  if (blocking_call_count_ > 0 && has_other_position_)
    return change <= Change::kClocks && !counters_.loop.has_returned ? Activity::kChanges
                                                                     : Activity::kAdvances;
  if (is_in_call() && counters_.loop.iteration_count > 0) return Activity::kAdvances;
  // Only an event ends such a wait, so a counter around it counts events and not retries.
  const bool awaits_event = is_in_call() || (!is_busy() && !shown_thread_.wait.system_call.empty() &&
                                             !shown_thread_.wait.timeout_ms);
  switch (change) {
    case Change::kUnknown:
      return Activity::kUnknown;
    case Change::kOther:
      return is_in_call() && !is_alone ? Activity::kChanges : Activity::kAdvances;
    case Change::kCounter:
      return awaits_event && is_alone ? Activity::kAdvances : Activity::kChanges;
    default:
      // What a child did that has ended since is unknown.
      if (stopped_count_ > 0 || shown_thread_.wait.kind == WaitKind::kChild) return Activity::kChanges;
      return is_in_call() || (is_in_library_wait_ && mostly_sleeps()) ? Activity::kIdle : Activity::kRepeats;
  }
}

bool ThreadTracker::needs_memory_verification() const {
  const Activity activity = classify_activity(true);
  // Without a breakpoint, only the memory tells one call from a loop of equal calls.
  const bool may_repeat_call = activity == Activity::kIdle && is_in_call() && counters_.loop.is_refused;
  // The standard library keeps each new deadline on the heap, so only the frames can be compared for a
  // package that does no more than check its peer every few seconds.
  const WaitKind kind = shown_thread_.wait.kind;
  const bool only_checks_peer = (kind == WaitKind::kPipe || kind == WaitKind::kSocket) &&
                                shown_thread_.wait.timeout_ms > kMaxPollingSleepMs && !has_used_cpu_;
  const bool renews_wait =
      activity == Activity::kIdle && is_in_library_wait_ && mostly_sleeps() && has_run() && !is_in_call();
  return !shown_thread_.location.empty() &&
         (activity == Activity::kRepeats || (activity == Activity::kChanges && is_polling()) ||
          may_repeat_call || (renews_wait && !only_checks_peer));
}

std::optional<ProbeRequest> ThreadTracker::make_probe_request() const {
  using Kind = ProbeRequest::Kind;
  if (!has_run() || stopped_count_ > 0 || shown_thread_.location.empty()) return std::nullopt;
  if (is_in_call() || (blocking_call_count_ > 0 && has_other_position_ && !has_polled()))
    return ProbeRequest{Kind::kCall, return_address_};
  const bool may_poll = !has_polled() && shown_thread_.index == 0 &&
                        shown_thread_.wait.kind == WaitKind::kSleep &&
                        shown_thread_.wait.timeout_ms <= kMaxPollingSleepMs;
  if (may_poll && classify_activity(true) != Activity::kAdvances)
    return ProbeRequest{Kind::kPossiblePoller, wake_address_, needs_probed_registers_};
  // A package that renews its wait reads the clock for each timeout.
  if (!needs_memory_verification() || classify_activity(true) == Activity::kIdle) return std::nullopt;
  const uint64_t address = wake_address_ != 0 ? wake_address_ : return_address_;
  if (address == 0 || (is_busy() && !has_polled())) return ProbeRequest{Kind::kBusyLoop, sample_address_};
  return ProbeRequest{Kind::kWaitingLoop, address, needs_probed_registers_};
}

evidence::Thread ThreadTracker::describe_thread(bool is_alone) const {
  evidence::Thread thread = shown_thread_;
  thread.activity = classify_activity(is_alone);
  thread.is_busy = is_busy();
  thread.has_counter = thread.is_library_thread && has_run() && package_counters_.has_counter();
  thread.handles_signals = thread.wait.kind == WaitKind::kSignal &&
                           (counters_.catches_user_signal || thread.wait.system_call == "rt_sigtimedwait");
  // A library that waits for data renews its timeout.
  const bool awaits_data = thread.wait.kind == WaitKind::kPipe || thread.wait.kind == WaitKind::kSocket;
  thread.has_pending_timer =
      thread.wait.timeout_ms && last_time_ <= timer_expiry_ && !(awaits_data && is_in_library_wait_);

  // A loop that reads, and keeps its state, may read the same data again.
  const uint64_t read_count = counters_.read_byte_count - first_counters_.read_byte_count;
  const uint64_t byte_count =
      counters_.written_byte_count - first_counters_.written_byte_count +
      (thread.activity == Activity::kRepeats ? std::min<uint64_t>(read_count, 1) : read_count);
  const uint64_t storage_count = counters_.storage_byte_count - first_counters_.storage_byte_count;
  const bool is_copying = round_count_ > 1 && stopped_count_ == 0 && 2 * copying_count_ > sample_count_;
  thread.moved_data =
      transfer_round_count_ > 1 || is_copying
          ? Volume::kBulk
          : classify_volume(transfer_round_count_ + (byte_count > 0 ? byte_count : storage_count),
                            last_time_ - first_time_);
  if (counters_.loop.has_send_call) thread.moved_data = std::max(thread.moved_data, Volume::kLittle);
  if (last_wait_.has_unknown_count || has_unexplained_wake_ ||
      classify_volume(flushed_byte_count_, last_time_ - first_time_) == Volume::kBulk)
    thread.moved_data = std::max(thread.moved_data, Volume::kUnknown);

  if (has_polled() && thread.wait.kind == WaitKind::kSleep && !thread.has_pending_timer) {
    thread.frames.erase(std::find(thread.frames.rbegin(), thread.frames.rend(), thread.location).base(),
                        thread.frames.end());
    thread.frames.push_back(poll_frame_);
    thread.wait = {};
  }
  const auto request = make_probe_request();
  const LoopCounts& loop = counters_.loop;
  if (request && !loop.is_refused &&
      (!loop.is_counting || (request->kind > ProbeRequest::Kind::kBusyLoop && loop.iteration_count == 0))) {
    thread.memory_change = MemoryChange::kPending;
    return thread;
  }
  // No signal ends a communication call, a stop, or a wait for a mutex or a thread.
  const WaitKind kind = thread.wait.kind;
  const bool is_interruptible = !is_in_call() && kind != WaitKind::kStopped && kind != WaitKind::kMutex &&
                                kind != WaitKind::kJoin && kind != WaitKind::kGil;
  thread.may_have_deadline =
      is_interruptible && (counters_.may_have_timer || last_wait_.has_unknown_timeout ||
                           last_wait_.socket_option || (has_guessed_wait_ && !has_run()));
  thread.may_have_deadline |= has_unknown_call_timeout_ || has_package_deadline_;
  // A mutex that its owner locks again can serve as a semaphore, which the handler of a timer unlocks.
  thread.may_have_deadline |= counters_.may_have_timer && kind == WaitKind::kMutex &&
                              thread.wait.peer == evidence::Peer{evidence::Peer::Kind::kThread, thread.index};
  if (is_interruptible && last_wait_.socket_option && thread.activity == Activity::kIdle) {
    thread.memory_change = MemoryChange::kPending;
    return thread;
  }
  if (!needs_memory_verification()) return thread;
  thread.may_have_deadline |=
      thread.activity != Activity::kIdle && (counters_.may_have_timer || may_have_deadline());
  // Without breakpoints the deadline can't be excluded, so a pending proof would only extend the observation.
  const bool is_undecidable = thread.may_have_deadline && loop.is_refused && !has_polled();
  // A change since the last verified round counts as well.
  const Change change = std::max(
      verified_change_, unverified_changes_.empty() ? Change::kNone : unverified_changes_.rbegin()->second);
  constexpr std::array kMemoryChanges{MemoryChange::kNone,     MemoryChange::kCounters,
                                      MemoryChange::kCounters, MemoryChange::kIntegers,
                                      MemoryChange::kOther,    MemoryChange::kPending};
  if (!has_unknown_registers_ && !is_undecidable)
    thread.memory_change = kMemoryChanges[static_cast<size_t>(change)];
  if (needs_probed_registers_ && thread.memory_change >= MemoryChange::kNone &&
      loop.register_change != RegisterChange::kNone) {
    const bool is_pending = loop.register_change == RegisterChange::kPending && !loop.is_refused && request &&
                            request->needs_registers;
    thread.memory_change =
        is_pending ? MemoryChange::kPending : std::max(thread.memory_change, MemoryChange::kIntegers);
  }
  // The index of an inner loop is a second counter.
  if (thread.memory_change == MemoryChange::kCounters && has_inner_loop())
    thread.memory_change = MemoryChange::kIntegers;
  if (thread.may_have_deadline && has_polled() && loop.is_counting && loop.iteration_count < kMinPollCount)
    thread.memory_change = MemoryChange::kPending;
  // The states of a busy thread need to recur only from the first half of the observation.
  if (has_computed_before_poll_) thread.memory_change = MemoryChange::kOther;
  // The result of a computation may be in memory that was first compared after it.
  if (const auto round = computation_.get_first_round(); round && memory_epoch_ >= round)
    thread.memory_change = MemoryChange::kOther;
  for (const std::string& location : locations_) {
    if (!has_polled() && location != thread.location && !location.empty())
      thread.loop_locations.push_back(location);
  }
  return thread;
}

}  // namespace tgfs::process
