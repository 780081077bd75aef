#include "provider/process/profile/profiler.h"

#include <random>
#include <thread>

#include "provider/process/capture/python_capture.h"
#include "provider/process/profile/sample_ring.h"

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
// A longer interval was a pause of the node server, or a blocked read. No sample stands for it.
constexpr Duration kMaxSampledTime = 500ms;
constexpr Duration kCaptureTimeout = 1s;
// The ring is given up once this many samples, and a tenth of all, have lacked the outer frames.
constexpr uint64_t kMinTruncatedCount = 5;

// Observes at about 20 Hz whether the thread runs. The time of a blocked thread goes to its stack, and the
// rest to the samples of the ring. Without a ring, each observation captures the stack as a read does.
class Sampler {
 public:
  Sampler(ProcessPointer process, std::shared_ptr<ModuleCache> modules,
          std::shared_ptr<Profiler::SharedState> state)
      : process_(std::move(process)), modules_(std::move(modules)), state_(std::move(state)) {}

  void run() {
    std::minstd_rand random(process_->get_pid());
    std::uniform_int_distribution interval(kMinInterval.count(), kMaxInterval.count());
    for (TimePoint previous_time = Clock::now();;) {
      std::this_thread::sleep_for(Duration(interval(random)));
      if (state_->is_closed || process_->has_exited()) return;
      const TimePoint now = Clock::now();
      const Duration time = now - std::exchange(previous_time, now);
      const Status status = observe_thread(std::min(time, kMaxSampledTime));
      const std::lock_guard lock(state_->mutex);
      state_->has_sample |= status.has_value();
      if (status) {
        state_->tree.add_observation();
      } else if (status.error().code != ESRCH) {
        state_->last_error = status.error();
      }
      const Duration unsampled_time = status ? time - std::min(time, kMaxSampledTime) : time;
      if (unsampled_time > Duration() && (status || status.error().code != ESRCH))
        state_->tree.add_time({.frames = {{.text = "[not sampled]"}}, .is_complete = true}, unsampled_time);
    }
  }

 private:
  Status observe_thread(Duration time) {
    const pid_t pid = process_->get_pid();
    // First, because this thread may have taken the CPU of the sampled one, or of one that it waits for.
    const bool is_running = ring_ && !read_blocked_context(*process_, pid);
    auto address_space = open_address_space(*process_, *modules_);
    if (!address_space) return forward_error(address_space);
    if (ring_) ring_->take_samples([&](SampledStack& sample) { add_sample(sample, *address_space); });
    PythonCapture python(*address_space);
    // Python's frames are on the heap, which a sample lacks.
    const bool needs_captures = python.get_installation() || (truncated_count_ >= kMinTruncatedCount &&
                                                              truncated_count_ > sample_count_ / 10);
    if (needs_captures) ring_.reset();
    if (!needs_captures && !std::exchange(has_tried_ring_, true))
      ring_ = SampleRing::create(pid, kSamplePeriod);
    if (is_running) {
      const std::lock_guard lock(state_->mutex);
      state_->tree.add_running_time(time);
      return {};
    }
    const CaptureOptions options{.deadline = Clock::now() + kCaptureTimeout};
    auto threads = python.get_installation()
                       ? python.capture_threads(ThreadSelection::kMain, {}, {}, options)
                       : capture_threads(*address_space, ThreadSelection::kMain, {}, options);
    if (!threads) return forward_error(threads);
    python.insert_frames(threads->front());
    const std::lock_guard lock(state_->mutex);
    state_->tree.add_time(threads->front().stack, time);
    return {};
  }

  void add_sample(SampledStack& sample, AddressSpace& address_space) {
    const unwind::Stack stack = unwind::unwind_stack(sample.registers, sample, address_space);
    ++sample_count_;
    truncated_count_ += sample.has_missed && !stack.is_complete ? 1 : 0;
    const std::lock_guard lock(state_->mutex);
    state_->tree.add_running_sample(stack);
  }

  const ProcessPointer process_;
  const std::shared_ptr<ModuleCache> modules_;
  const std::shared_ptr<Profiler::SharedState> state_;
  std::unique_ptr<SampleRing> ring_;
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
  return state_->tree;
}

}  // namespace tgfs::process
