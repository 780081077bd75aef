#include "provider/process/evidence/thread_tracker.h"

#include <re2/re2.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/common/communication_frames.h"

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::CallKind;
using evidence::HiddenWaker;
using evidence::Volume;
using evidence::WaitKind;

constexpr size_t kMaxLoopLocationCount = 8;
constexpr size_t kMaxLibraryNameLength = 160;  // A longer one is a template that only forwards the call.
constexpr uint64_t kMinBulkBytes = 4 << 10;
constexpr uint64_t kMinBulkBytesPerSecond = 1 << 10;
constexpr uint64_t kMaxPollingSleepMs = 1000;
// The frames of a poll also have the indexes of inner loops, which fewer changes do not tell from counters.
constexpr uint32_t kMinPollChangeCount = 4;
constexpr uint32_t kMinAbsentRoundCount = 3;
constexpr Duration kMinCpuTime =
    std::chrono::milliseconds(5);  // The samples of one round cost a thread less.

// Runtimes handle these in every process, to end it. glibc handles 32 and 33.
constexpr uint64_t kFaultSignals =
    get_signal_bit(SIGILL) | get_signal_bit(SIGTRAP) | get_signal_bit(SIGABRT) | get_signal_bit(SIGBUS) |
    get_signal_bit(SIGFPE) | get_signal_bit(SIGSEGV) | get_signal_bit(SIGSYS) | get_signal_bit(SIGXCPU) |
    get_signal_bit(SIGXFSZ) | get_signal_bit(32) | get_signal_bit(33);
constexpr uint64_t kRuntimeSignals = kFaultSignals | get_signal_bit(SIGINT) | get_signal_bit(SIGQUIT);
// They announce a timer or I/O. Their handlers can complete a generalized request, or leave any wait with
// `longjmp`.
constexpr uint64_t kEventSignals = get_signal_bit(SIGALRM) | get_signal_bit(SIGVTALRM) |
                                   get_signal_bit(SIGPROF) | get_signal_bit(SIGIO) |
                                   ~(get_signal_bit(34) - 1);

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

// A function that the library calls back, such as a reduction, is no part of the wait. Nor is a wrapper of a
// call.
std::optional<evidence::Call> find_call(const ThreadSample& sample, size_t program_line_count) {
  auto call = evidence::find_waiting_call(sample.lines, program_line_count);
  if (!call) return call;
  const std::span frames = std::span(sample.frames).subspan(sample.frame_indexes[call->frame_index]);
  if (sample.has_shared_mpi_library && !call->awaits_device) {
    const auto innermost = std::find_if(frames.rbegin(), frames.rend(), [](const FrameSample& frame) {
      return frame.is_mpi_library ||
             (frame.origin == CodeOrigin::kProgram && (frame.frame.file || frame.is_interpreted));
    });
    if (innermost == frames.rend() ? call->name.starts_with("MPI_") : !innermost->is_mpi_library)
      return std::nullopt;
  }
  const auto is_callback = [&](const FrameSample& inner) {
    return inner.origin == CodeOrigin::kProgram && inner.frame.file != frames.front().frame.file &&
           (inner.is_interpreted || inner.frame.file == sample.frames.front().frame.file);
  };
  return std::ranges::any_of(frames, is_callback) ? std::nullopt : call;
}

HiddenWaker find_hidden_waker(const ThreadSample& sample, const evidence::Thread& thread, bool is_in_call,
                              uint64_t caught_signals) {
  const WaitKind kind = thread.wait.kind;
  const bool has_no_owner =
      kind == WaitKind::kCondition || thread.wait.peer.kind == evidence::Peer::Kind::kExitedThread;
  if (has_no_owner && !thread.wait.system_call.empty() && !sample.wait.is_private_futex)
    return HiddenWaker::kSharedMemory;
  const auto caller = std::find_if(
      sample.frames.rbegin(), sample.frames.rend(),
      [](const FrameSample& frame) { return frame.is_interpreted || frame.origin != CodeOrigin::kSystem; });
  const bool has_caller = caller != sample.frames.rend();
  if (kind == WaitKind::kCondition && has_caller && caller->is_mpi_library) return HiddenWaker::kThread;
  // An installed library below the call may be a callback of the program, or a transport that MPI has loaded.
  if (is_in_call && sample.has_shared_mpi_library && has_caller && !caller->is_mpi_library)
    return HiddenWaker::kLibrary;
  // Only its own threads signal the idle workers of a library.
  const bool is_pool_wait = kind == WaitKind::kCondition && has_caller && !caller->is_interpreted &&
                            thread.is_library_thread && thread.index != 0;
  // A mutex that its owner locks again can serve as a semaphore, which a handler unlocks.
  const bool is_interruptible =
      (kind == WaitKind::kCondition && !is_pool_wait) || kind == WaitKind::kFileLock ||
      thread.wait.peer == evidence::Peer{evidence::Peer::Kind::kThread, thread.index};
  uint64_t waking_signals = is_interruptible ? ~kRuntimeSignals : kEventSignals;
  // Unlike Python, a native program handles SIGINT only by its own choice.
  if (is_interruptible &&
      (sample.may_survive_interrupt || std::ranges::none_of(sample.frames, &FrameSample::is_interpreted)))
    waking_signals |= get_signal_bit(SIGINT);
  if (kind == WaitKind::kSignal) waking_signals = ~kFaultSignals;
  return (caught_signals & waking_signals) != 0 ? HiddenWaker::kSignalHandler : HiddenWaker::kNone;
}

bool is_mpi_service_thread(const ThreadSample& sample) {
  // A program can run its own loop of libevent, whose callbacks are on no stack while it waits.
  const auto is_started_by_mpi = [](const FrameSample& frame) {
    const auto& file = frame.frame.file;
    return frame.is_mpi_library && !(file && file->get_name().starts_with("libevent"));
  };
  return sample.is_complete && std::ranges::any_of(sample.frames, is_started_by_mpi) &&
         std::ranges::all_of(sample.frames, [](const FrameSample& frame) {
           return frame.is_mpi_library || (frame.origin == CodeOrigin::kSystem && !frame.is_interpreted);
         });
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
  state.max_age = std::chrono::milliseconds(sample.wait.timeout_ms.value_or(0));
  state.delay_seconds = sample.delay_seconds;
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
      state.words.push_back({index, sample.registers[index]});
  } else {
    if (first_native_index == frame_count) return state;
    const unwind::Frame& innermost = sample.frames[frame_count - 1].frame;
    for (const size_t number : unwind::kCalleeSavedRegisters) {
      if (innermost.registers && (*innermost.registers)[number])
        state.words.push_back({number, *(*innermost.registers)[number]});
    }
    start = innermost.stack_pointer;
    if (first_native_index > 0) end = sample.frames[first_native_index].frame.frame_address - 1;
  }
  for (size_t index = 0; index < sample.stack_words.size(); ++index) {
    const uint64_t address = sample.stack_address + index * sizeof(uint64_t);
    if (address >= start && address < end && !is_in_awaited_condition(sample, address))
      state.words.push_back({address, sample.stack_words[index]});
  }
  return state;
}

size_t count_text_bytes(std::span<const std::string> lines) {
  size_t byte_count = lines.size_bytes();
  for (const std::string& line : lines) byte_count += line.capacity();
  return byte_count;
}

}  // namespace

size_t ThreadSample::count_bytes() const {
  size_t byte_count =
      sizeof(*this) + count_text_bytes(lines) + frames.capacity() * sizeof(FrameSample) +
      (frame_indexes.capacity() + stack_words.capacity() + registers.capacity()) * sizeof(uint64_t);
  for (const FrameSample& frame : frames) {
    byte_count += frame.variables.capacity() * sizeof(StateWord) + frame.frame.source_text.size() +
                  (frame.frame.registers ? sizeof(unwind::Registers) : 0);
  }
  return byte_count;
}

size_t ThreadTracker::count_bytes() const {
  return computations_.count_bytes() + waits_.count_bytes() + count_text_bytes(shown_thread_.frames);
}

Volume classify_volume(uint64_t byte_count, Duration duration) {
  const auto seconds = static_cast<uint64_t>(duration / std::chrono::seconds(1));
  if (byte_count >= std::max(kMinBulkBytes, seconds * kMinBulkBytesPerSecond)) return Volume::kBulk;
  return byte_count > 0 ? Volume::kLittle : Volume::kNone;
}

void ThreadTracker::add_round(uint32_t round, std::span<const ThreadSample> samples,
                              const ThreadCounters& counters) {
  const ThreadSample& last_sample = samples.back();
  if (round_count_++ == 0) {
    first_counters_ = counters_ = counters;
    first_time_ = last_sample.time;
  }
  // The timeout of a brief sleep can be overwritten before it is read.
  timer_expiry_ = std::min(
      timer_expiry_, last_sample.time + std::chrono::milliseconds(last_sample.wait.timeout_ms.value_or(0)));
  was_resumed_ |= last_wait_.kind == WaitKind::kStopped &&
                  counters.schedule.cpu_time > counters_.schedule.cpu_time + kMinCpuTime;
  has_finished_computation_ |= sample_count_ > 0 && computing_count_ == sample_count_ &&
                               !last_sample.wait.system_call.empty() && !last_sample.wait.timeout_ms &&
                               counters.schedule.cpu_time > counters_.schedule.cpu_time + kMinCpuTime;
  record_transfer(last_sample, counters);
  counters_ = counters;
  last_time_ = last_sample.time;
  last_round_ = round;
  const uint64_t computing_count = computing_count_;
  for (const ThreadSample& sample : samples) add_sample(round, sample);
  computing_round_count_ +=
      static_cast<double>(computing_count_ - computing_count) / static_cast<double>(samples.size());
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
      ((counters.caught_signals & ~kRuntimeSignals) != 0 && wait.kind == WaitKind::kSocket &&
       wait.queued_byte_count == 0) ||
      (counters.is_throttled && counters.storage_byte_count == counters_.storage_byte_count);
  if (is_transfer && evidence::Wait(wait) == last_wait_) {
    // The sender on a Unix socket wakes only when a quarter of its buffer is left.
    const bool has_peer_read = !has_timeout && counters.wake_count <= counters_.wake_count &&
                               wait.queued_byte_count < last_wait_.queued_byte_count;
    // An event loop also wakes for each heartbeat.
    const bool is_event_loop = wait.system_call.find("poll") != std::string::npos ||
                               wait.system_call.find("select") != std::string::npos;
    if (!is_event_loop && ((has_woken_in_call && !may_have_no_data) || has_peer_read))
      ++transfer_round_count_;
    awaited_byte_count_ += std::max(wait.byte_count, last_wait_.byte_count) - last_wait_.byte_count;
  }
  last_wait_ = std::move(wait);
}

void ThreadTracker::add_sample(uint32_t round, const ThreadSample& sample) {
  uint32_t program_line_count = count_program_lines(sample);
  const auto call = find_call(sample, program_line_count);
  if (!call && evidence::find_waiting_call(sample.lines, program_line_count))
    program_line_count = sample.lines.size();
  const bool is_poll = call && call->kind == CallKind::kPoll;
  if (is_poll) poll_frame_ = evidence::get_function_name(sample.lines[call->frame_index]);
  // Without its callers, the sample would seem to be in another call.
  if (call && !sample.is_complete && first_position_) return;
  const bool is_running = sample.wait.kind == WaitKind::kNone;
  evidence::Thread thread{.index = sample.thread_index,
                          .program_frame_count = program_line_count,
                          .wait = sample.wait,
                          .frames = sample.lines};
  if (is_running && !call && is_spinning_in_runtime(sample)) thread.wait.kind = WaitKind::kCondition;
  const bool is_waking = is_running && !call && !sample.lines.empty() &&
                         sample.frames.back().origin == CodeOrigin::kSystem &&
                         evidence::is_wait_frame(sample.lines.back());
  const std::span inner_lines = std::span(sample.lines).last(std::min<size_t>(sample.lines.size(), 2));
  const bool reads_clock = std::ranges::any_of(inner_lines, evidence::is_clock_frame);
  const bool is_computing = !call && !is_waking && thread.wait.kind == WaitKind::kNone;

  ++sample_count_;
  running_count_ += is_running ? 1 : 0;
  computing_count_ += is_computing && !(reads_clock && has_polled()) ? 1 : 0;
  stopped_count_ += sample.wait.kind == WaitKind::kStopped ? 1 : 0;
  child_wait_count_ += sample.wait.kind == WaitKind::kChild ? 1 : 0;
  gil_count_ += sample.wait.kind == WaitKind::kGil || is_waking ? 1 : 0;
  is_mpi_service_ = is_mpi_service_thread(sample);
  if (call) {
    blocking_call_count_ += is_poll ? 0 : 1;
    has_awaited_rank_ |= !is_poll && !call->is_one_sided;
    copying_count_ += is_running && evidence::is_transfer_frame(sample.lines.back()) ? 1 : 0;
    thread.frames.resize(call->frame_index + 1);
    thread.frames.back() = std::string(evidence::get_function_name(thread.frames.back()));
    if (call->is_one_sided) one_sided_frame_ = thread.frames.back();
    // How the library waits for other ranks differs from sample to sample.
    const WaitKind kind = thread.wait.kind;
    const bool awaits_file = !call->awaits_device && (kind == WaitKind::kFile || kind == WaitKind::kFileLock);
    if (kind != WaitKind::kStopped && !awaits_file) thread.wait = {};
    if (call->awaits_device) transfer_round_count_ = 0;  // The driver wakes in its wait for a device file.
    if (!is_poll && !call->awaits_device && sample.wait.timeout_ms > kMaxPollingSleepMs)
      thread.wait.timeout_ms = sample.wait.timeout_ms;
  }

  const size_t own_frame_count =
      find_locations(sample, call ? call->frame_index : sample.lines.size(), thread);
  // Between Python and a communication call there are only bindings.
  if (call && evidence::is_python_frame(thread.location)) thread.library_location.clear();
  thread.hidden_waker = find_hidden_waker(sample, thread, call.has_value(), counters_.caught_signals);
  is_interpreting_ = own_frame_count > 0 && sample.frames[own_frame_count - 1].is_interpreted;
  if (is_interpreting_ && bytecode_offsets_.size() < 2)
    bytecode_offsets_.insert(sample.frames[own_frame_count - 1].bytecode_offset);
  has_dispatched_ |= sample.is_dispatching;
  // The registers of an interpreter or of a clock are no variables of the program, unless it has no other
  // frames.
  const bool runs_own_code = is_computing && (own_frame_count == 0 || (!is_interpreting_ && !reads_clock));
  StateSample state =
      extract_state(sample, runs_own_code ? sample.frames.size() : own_frame_count, runs_own_code);
  if (sample.is_complete && !first_position_) first_position_ = state.position;
  has_other_position_ |= sample.is_complete && state.position != first_position_;
  // A one-sided call that returns is a test of the target's state.
  if (has_other_position_ && !has_polled()) poll_frame_ = one_sided_frame_;
  if (is_computing) {
    computations_.add_sample(round, std::move(state));
  } else {
    if (first_wait_positions_.empty()) first_wait_round_ = round;
    // A loop that polls and sleeps is rarely sampled in its call.
    if (round == first_wait_round_ || (has_only_polled_ && sample.wait.kind == WaitKind::kSleep))
      first_wait_positions_.insert(state.position);
    has_only_polled_ &= is_poll || (call && call->is_one_sided);
    if (first_wait_positions_.contains(state.position)) return_round_ = round;
    waits_.add_sample(round, std::move(state));
  }
  if (locations_.size() < kMaxLoopLocationCount) locations_.insert(thread.location);
  // A loop is shown where it polls or waits.
  if ((!is_computing && !is_waking) || (2 * computing_count_ > sample_count_ && !has_polled()) ||
      shown_thread_.frames.empty())
    shown_thread_ = std::move(thread);
}

Activity ThreadTracker::classify_activity(const ThreadContext& context) const {
  if (round_count_ < 2) return Activity::kUnknown;
  // A limiter of its CPU time leaves too few samples of a computation.
  if (was_resumed_) return is_in_call() || has_polled() ? Activity::kChanges : Activity::kAdvances;
  if (!has_run() && !has_other_position_) return Activity::kIdle;
  if (has_finished_computation_ || (has_awaited_rank_ && has_other_position_)) return Activity::kAdvances;
  if (is_busy()) {
    const Change change = computations_.get_change();
    if (change == Change::kUnknown) return Activity::kUnknown;
    // An interpreter has further state in its native frames, and all of it during a call such as `sum`.
    const bool is_in_native_call = bytecode_offsets_.size() == 1 && !has_dispatched_;
    const bool has_hidden_state =
        is_interpreting_ && !has_polled() && (change == Change::kCounter || is_in_native_call);
    if (change == Change::kValues || has_hidden_state) return Activity::kAdvances;
    return change == Change::kCounter ? Activity::kChanges : Activity::kRepeats;
  }
  const uint32_t absent_round_count = last_round_ - return_round_;
  if (absent_round_count >= kMinAbsentRoundCount && 4 * absent_round_count > last_round_)
    return Activity::kAdvances;
  const Change change = waits_.get_change(has_polled() ? kMinPollChangeCount : 1, context.global_counters);
  if (change == Change::kUnknown) return Activity::kUnknown;
  if (change == Change::kNone) {
    // A library spins in its call, and a wait for the GIL is renewed every few milliseconds.
    const bool is_one_wait = is_in_call() || stopped_count_ == sample_count_ ||
                             (shown_thread_.wait.kind == WaitKind::kGil && gil_count_ == sample_count_);
    return is_one_wait && !has_other_position_ ? Activity::kIdle : Activity::kRepeats;
  }
  // Only an event ends such a wait, so a change around it stems from an event and not from a retry.
  const bool awaits_event = !shown_thread_.wait.system_call.empty() && !shown_thread_.wait.timeout_ms;
  if (is_in_call()) return context.is_alone ? Activity::kAdvances : Activity::kChanges;
  if (change == Change::kValues || (change == Change::kCounter && awaits_event && context.is_alone))
    return Activity::kAdvances;
  return change == Change::kCounter ? Activity::kChanges : Activity::kRepeats;
}

evidence::Thread ThreadTracker::describe_thread(const ThreadContext& context) const {
  evidence::Thread thread = shown_thread_;
  thread.activity = classify_activity(context);
  thread.is_busy = is_busy();
  thread.has_pending_timer = thread.wait.timeout_ms && last_time_ <= timer_expiry_;

  uint64_t read_count = counters_.read_byte_count - first_counters_.read_byte_count;
  // A loop that reads, and keeps its state, may read the same data again.
  if (thread.activity == Activity::kRepeats) read_count = std::min<uint64_t>(read_count, 1);
  read_count = std::max(read_count, awaited_byte_count_);
  if (!context.is_main) read_count = (read_count + kBackgroundByteWeight - 1) / kBackgroundByteWeight;
  const uint64_t byte_count = counters_.written_byte_count - first_counters_.written_byte_count + read_count;
  // Another thread may receive a heartbeat in each call.
  const bool is_in_transfer =
      transfer_round_count_ > 1 && (thread.index == 0 || thread.wait.kind == WaitKind::kFile);
  const uint64_t storage_count = counters_.storage_byte_count - first_counters_.storage_byte_count;
  const bool is_copying = round_count_ > 1 && stopped_count_ == 0 && 2 * copying_count_ > sample_count_;
  thread.moved_data =
      is_in_transfer || is_copying
          ? Volume::kBulk
          : classify_volume(transfer_round_count_ + (byte_count > 0 ? byte_count : storage_count / 4),
                            last_time_ - first_time_);
  // The event loop of a communication library can spin on its own wake-up pipe. Its messages are traffic.
  if (is_in_call() && thread.is_library_thread && thread.index != 0 && !is_copying)
    thread.moved_data = Volume::kNone;

  if (has_polled() && thread.wait.kind == WaitKind::kSleep && !thread.has_pending_timer) {
    thread.frames.erase(std::find(thread.frames.rbegin(), thread.frames.rend(), thread.location).base(),
                        thread.frames.end());
    thread.frames.push_back(poll_frame_);
    thread.wait = {};
  }
  if (has_polled() || (thread.activity != Activity::kRepeats && thread.activity != Activity::kChanges))
    return thread;
  std::ranges::copy_if(
      locations_, std::back_inserter(thread.loop_locations),
      [&](const std::string& location) { return location != thread.location && !location.empty(); });
  return thread;
}

}  // namespace tgfs::process
