#include "provider/process/profile/profiler.h"

#include <sys/syscall.h>

#include <random>
#include <thread>

#include "provider/process/capture/python_capture.h"
#include "provider/process/profile/helper_observer.h"
#include "provider/process/profile/sample_ring.h"
#include "provider/process/profile/thread_chooser.h"

namespace tgfs::process {

struct Profiler::SharedState {
  std::atomic<bool> is_closed = false;
  std::mutex mutex;  // Guards the members below. Never held during a call that can block.
  CallTree tree;
  bool has_sample = false;
  std::optional<Error> last_error;
};

namespace {

using namespace std::chrono_literals;

constexpr Duration kSamplePeriod = Duration(1s) / 99;
// Between two observations. It is random, so that it matches no period of the program, and ends before the
// ring is full.
constexpr Duration kMinInterval = 30ms;
constexpr Duration kMaxInterval = 70ms;
// Each such span of the system's clock has its own series of intervals.
constexpr Duration kScheduleDuration = 2s;
// A longer interval was a pause of the node server, or a blocked read. No sample stands for it.
constexpr Duration kMaxSampledTime = 500ms;
constexpr Duration kCaptureTimeout = 1s;
constexpr int kMaxSleepAttemptCount = 12;
constexpr Duration kSleepRetryDelay = 100us;
// A main thread that has not run for this long has left its work to other threads.
constexpr Duration kDormantTime = 1s;
constexpr std::string_view kThreadFrame = "[thread]";
// They reach the communication call of a thread that spins in one.
constexpr std::ptrdiff_t kInnerFrameCount = 24;
// Stacks are captured once this many samples, and a tenth of all, have lacked the outer frames.
constexpr uint64_t kMinTruncatedCount = 5;

// All samplers, also those of other hosts, observe at the same instants. Ranks that wait for each other are
// then delayed once for each interval, and not once for each rank.
Duration compute_time_to_next_observation() {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  std::minstd_rand random(now / kScheduleDuration);
  random.discard(1);  // The first number is close to that of the next seed.
  std::uniform_int_distribution interval(kMinInterval.count(), kMaxInterval.count());
  Duration time{};
  while (time <= now % kScheduleDuration) time += Duration(interval(random));
  return std::min(time, kScheduleDuration) - now % kScheduleDuration;
}

// Observes one thread at about 20 Hz: the main thread, or while that is dormant, a thread that does all the
// work. The stack of a blocked thread is captured, and a running one has the samples of the ring. Without a
// ring, each observation captures the stack as a read does.
class Sampler {
 public:
  Sampler(ProcessPointer process, std::shared_ptr<ModuleCache> modules,
          std::shared_ptr<Profiler::SharedState> state)
      : process_(std::move(process)), modules_(std::move(modules)), state_(std::move(state)) {}

  void run() {
    select_thread(process_->get_pid());
    main_cpu_time_ = previous_times_.running;
    while (true) {
      std::this_thread::sleep_for(compute_time_to_next_observation());
      if (state_->is_closed || process_->has_exited()) return;
      sample_interval();
      if (const pid_t thread_id = find_working_thread(); thread_id != thread_id_) select_thread(thread_id);
    }
  }

 private:
  void select_thread(pid_t thread_id) {
    thread_id_ = thread_id;
    previous_time_ = Clock::now();
    previous_times_ = read_thread_times(*process_, thread_id);
    ring_.reset();
    has_tried_ring_ = false;
  }

  pid_t find_working_thread() {
    const pid_t pid = process_->get_pid();
    const Duration cpu_time =
        (thread_id_ == pid ? previous_times_ : read_thread_times(*process_, pid)).running;
    if (std::exchange(main_cpu_time_, cpu_time) != cpu_time) main_run_time_ = Clock::now();
    if (!is_main_dormant()) dormant_frames_.clear();
    return dormant_frames_.empty() ? pid : thread_chooser_.find_dominant_thread(*process_);
  }

  bool has_whole_samples() const { return ring_ && !needs_captures_; }
  bool is_main_dormant() const { return Clock::now() - main_run_time_ > kDormantTime; }

  void sample_interval() {
    const TimePoint now = Clock::now();
    const Duration time = now - std::exchange(previous_time_, now);
    // First, because this thread may have taken the CPU of the sampled one, or of one that it waits for.
    const std::optional<BlockedContext> context = read_blocked_context(*process_, thread_id_);
    const ThreadTimes times = read_thread_times(*process_, thread_id_);
    const ThreadTimes change = times - std::exchange(previous_times_, times);
    if (change.running < Duration()) return;  // The thread has exited.
    const HelperObservation helpers =
        helper_observer_.observe_helpers(process_, thread_id_, !context, time, random_);
    IntervalTimes interval{.running = change.running,
                           .blocked = time - change.running - change.cpu_wait,
                           .cpu_wait = change.cpu_wait,
                           .helper_work = helpers.work_time - change.running,
                           .helper_sleep = helpers.weighted_sleep_time};
    const Status status =
        observe_thread(context, helpers.is_awaited, std::min(time, kMaxSampledTime), interval);
    const std::lock_guard lock(state_->mutex);
    if (!status && status.error().code == ESRCH) return;
    state_->has_sample |= status.has_value();
    if (!status) state_->last_error = status.error();
    state_->tree.finish_interval(status && time <= kMaxSampledTime ? interval
                                                                   : IntervalTimes{.unsampled = time});
  }

  // `context` is the thread's state at the instant of the observation. Sets the remainders in `times`.
  Status observe_thread(const std::optional<BlockedContext>& context, bool awaits_helper, Duration time,
                        IntervalTimes& times) {
    auto address_space = open_address_space(*process_, *modules_);
    if (!address_space) return forward_error(address_space);
    PythonCapture python(*address_space);
    // First, because the thread leaves that state.
    const Status status = context || needs_captures_ || (has_tried_ring_ && !ring_)
                              ? capture_state(*address_space, python, context, awaits_helper, time)
                              : Status();
    if (ring_) {
      Duration missing_time = times.running;
      const bool is_full = ring_->take_samples([&](SampledStack& sample) {
        missing_time -= kSamplePeriod;
        add_ring_sample(sample, *address_space, python);
      });
      // A full ring has had a sample in each period, as far as it reaches.
      if (has_whole_samples() && ring_->excludes_kernel())
        (is_full && missing_time > kSamplePeriod ? times.dropped : times.kernel) = missing_time;
    }
    needs_captures_ |= truncated_count_ >= kMinTruncatedCount && truncated_count_ > sample_count_ / 10;
    if (!std::exchange(has_tried_ring_, true)) ring_ = SampleRing::create(thread_id_, kSamplePeriod);
    return status;
  }

  // Adds the stack of the state `context`. If the thread has left it, a later stack would be that of other
  // work, so the time goes to the remainder.
  Status capture_state(AddressSpace& address_space, PythonCapture& python,
                       const std::optional<BlockedContext>& context, bool awaits_helper, Duration time) {
    // A timer's sample lacks the outer part of a large stack, and the capture would then take a later one.
    Result<CapturedThread> thread =
        context
            ? capture_sleep(address_space, python, *context)
            : capture_thread(address_space, python, {.thread_id = thread_id_, .needs_stop = needs_captures_});
    if (!thread && thread.error().code != ECANCELED) return forward_error(thread);
    if (!thread || thread->snapshot.blocked_context.has_value() != context.has_value()) {
      add_remainder(context ? ThreadState::kBlocked : ThreadState::kRunning, evidence::kUnsampledFrame, time);
      return {};
    }
    if (context && context->system_call == SYS_futex) {
      if (thread_id_ == process_->get_pid()) dormant_frames_ = thread->stack.frames;
      // The threads of a dormant main thread are not its helpers: they stand for the rank.
      awaits_helper &= thread_id_ != process_->get_pid() || !is_main_dormant();
      time = append_awaited_thread(address_space, python, thread->stack, time);
    }
    const ThreadState blocked_state = awaits_helper ? ThreadState::kAwaitingHelper : ThreadState::kBlocked;
    add_sample(context ? blocked_state : ThreadState::kRunning, std::move(thread->stack), time);
    return {};
  }

  // A brief sleep can end before its stack is read, so a later one at the same instruction and stack pointer
  // counts too. Returns ECANCELED without one.
  Result<CapturedThread> capture_sleep(AddressSpace& address_space, PythonCapture& python,
                                       const BlockedContext& context) {
    const auto is_same_sleep = [&](const std::optional<BlockedContext>& other) {
      return other && other->system_call == context.system_call &&
             other->registers[unwind::kStackPointer] == context.registers[unwind::kStackPointer] &&
             other->registers[unwind::kProgramCounter] == context.registers[unwind::kProgramCounter];
    };
    bool is_stopped = false;  // By a signal. Its registers can need a tracer.
    for (int attempt = 0; attempt < kMaxSleepAttemptCount; ++attempt) {
      if (attempt > 0) {
        std::this_thread::sleep_for(kSleepRetryDelay);
        if (!is_same_sleep(read_blocked_context(*process_, thread_id_))) continue;
        is_stopped = read_thread_status(*process_, thread_id_).value_or(ThreadStatus()).state == 'T';
      }
      auto thread = capture_thread(
          address_space, python, {.thread_id = thread_id_, .needs_stop = true, .forbids_stop = !is_stopped});
      if (thread ? is_same_sleep(thread->snapshot.blocked_context) : thread.error().code != ECANCELED)
        return thread;
    }
    return make_error(ECANCELED, "the thread has left its sleep");
  }

  void add_remainder(ThreadState state, std::string_view frame, Duration weight) {
    const std::lock_guard lock(state_->mutex);
    state_->tree.add_sample(state, {.frames = {{.text = std::string(frame)}}, .is_complete = true}, weight);
  }

  void add_sample(ThreadState state, unwind::Stack stack, Duration weight) {
    if (thread_id_ != process_->get_pid()) {
      stack.frames.insert(stack.frames.begin(), {.text = std::string(kThreadFrame)});
      stack.frames.insert(stack.frames.begin(), dormant_frames_.begin(), dormant_frames_.end());
    }
    const std::lock_guard lock(state_->mutex);
    if (state == ThreadState::kRunning && !has_whole_samples()) state_->tree.mark_as_sampled_by_wall_time();
    state_->tree.add_sample(state, stack, weight);
  }

  static Result<CapturedThread> capture_thread(AddressSpace& address_space, PythonCapture& python,
                                               CaptureOptions options) {
    options.deadline = Clock::now() + kCaptureTimeout;
    auto threads = python.get_installation()
                       ? python.capture_threads(ThreadSelection::kMain, {}, {}, options)
                       : capture_threads(address_space, ThreadSelection::kMain, {}, options);
    if (!threads) return forward_error(threads);
    python.insert_frames(threads->front());
    return std::move(threads->front());
  }

  // Returns the part of `time` in which that thread had a CPU or needed none.
  Duration append_awaited_thread(AddressSpace& address_space, PythonCapture& python, unwind::Stack& stack,
                                 Duration time) {
    const std::optional<AwaitedThread> awaited =
        thread_chooser_.choose_thread(*process_, thread_id_, is_main_dormant(), random_);
    const Result<CapturedThread> thread =
        awaited ? capture_thread(address_space, python, {.thread_id = awaited->id})
                : make_error(ESRCH, "no thread");
    if (!thread) return time;
    stack.frames.push_back({.text = std::string(kThreadFrame)});
    stack.frames.insert(stack.frames.end(), thread->stack.frames.begin(), thread->stack.frames.end());
    if (thread->snapshot.blocked_context) return time;
    const auto cpu_wait = std::chrono::duration_cast<Duration>(time * awaited->cpu_wait_share);
    add_remainder(ThreadState::kBlocked, evidence::kCpuWaitFrame, cpu_wait);
    return time - cpu_wait;
  }

  void add_ring_sample(SampledStack& sample, AddressSpace& address_space, const PythonCapture& python) {
    unwind::Stack stack = unwind::unwind_stack(sample.registers, sample, address_space);
    // Python's frames are on the heap, which a sample lacks. A program can link the interpreter and never
    // call it.
    const auto& installation = python.get_installation();
    needs_captures_ |= installation && std::ranges::any_of(stack.frames, [&](const unwind::Frame& frame) {
                         return installation->contains_frame(frame);
                       });
    if (needs_captures_) {
      stack.frames.erase(stack.frames.begin(),
                         stack.frames.end() - std::min(std::ssize(stack.frames), kInnerFrameCount));
      stack.is_complete = false;
      return add_sample(ThreadState::kRunningInnerFrames, std::move(stack), kSamplePeriod);
    }
    ++sample_count_;
    truncated_count_ += sample.has_missed && !stack.is_complete ? 1 : 0;
    add_sample(ThreadState::kRunning, std::move(stack), kSamplePeriod);
  }

  const ProcessPointer process_;
  const std::shared_ptr<ModuleCache> modules_;
  const std::shared_ptr<Profiler::SharedState> state_;
  std::minstd_rand random_{static_cast<uint32_t>(process_->get_pid())};
  ThreadChooser thread_chooser_;
  HelperObserver helper_observer_;
  Duration main_cpu_time_{};
  TimePoint main_run_time_;
  std::vector<unwind::Frame> dormant_frames_;  // Of the main thread, while it is dormant on a futex.
  pid_t thread_id_ = 0;
  TimePoint previous_time_;
  ThreadTimes previous_times_;
  std::unique_ptr<SampleRing> ring_;
  bool needs_captures_ = false;
  bool has_tried_ring_ = false;
  uint64_t sample_count_ = 0;
  uint64_t truncated_count_ = 0;
};

}  // namespace

Result<std::shared_ptr<Profiler>> Profiler::start(ProcessPointer process,
                                                  std::shared_ptr<ModuleCache> modules) try {
  const auto state = std::make_shared<SharedState>();
  std::thread(&Sampler::run, Sampler(std::move(process), std::move(modules), state)).detach();
  return std::make_shared<Profiler>(state);
} catch (const std::system_error& error) {
  return make_error(EAGAIN, "cannot start the thread that samples the process: {}", error.what());
}

Profiler::~Profiler() { state_->is_closed = true; }

Result<CallTree> Profiler::copy_samples() const {
  const std::lock_guard lock(state_->mutex);
  if (!state_->has_sample && state_->last_error) return tl::unexpected(*state_->last_error);
  return state_->tree.copy_samples();
}

}  // namespace tgfs::process
