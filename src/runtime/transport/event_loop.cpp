// The loop calls epoll itself, because libev passes a timeout to every wait. The kernel then starts and
// cancels a timer for each message (journal/daemon-cost.md).
#include "runtime/transport/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <map>
#include <mutex>
#include <span>
#include <system_error>
#include <utility>
#include <vector>

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

constexpr size_t kMaxEventCount = 64;
constexpr Duration kRegistrationRetryInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxStepDuration = std::chrono::milliseconds(50);
constexpr Duration kMinStepLogInterval = std::chrono::seconds(1);

int check_system_call(int return_value, const char* name) {
  if (return_value < 0) throw std::system_error(errno, std::generic_category(), name);
  return return_value;
}

class EpollLoop final : public EventLoop {
 public:
  explicit EpollLoop(void (*on_wakeup)()) : on_wakeup_(on_wakeup) {
    if (!timer_watch_.is_registered())
      throw std::system_error(ENOSPC, std::generic_category(), "epoll_ctl");  // No retry could run.
  }
  ~EpollLoop() override { tasks_.clear(); }  // A task may own a timer or a watch.

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor,
                                                    std::function<void(bool, bool)> on_ready) override {
    return std::make_unique<Watch>(*this, descriptor, std::move(on_ready));
  }

  std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) override {
    return std::make_unique<QueuedTimer>(*this, std::move(on_expiry));
  }

  void post_task(std::function<void()> task) override {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    const bool is_first = tasks_.size() == 1;
    lock.unlock();  // The loop's thread often preempts this one, and must not find the mutex locked.
    if (is_first) eventfd_write(task_descriptor_.get(), 1);
  }

  void run() override {
    for (is_stopped_ = false; !is_stopped_;) {
      const bool has_expired_timer = !arm_timer_descriptor();
      handle_events(has_expired_timer ? 0 : -1);
      if (has_expired_timer) run_timers();
    }
  }

  void stop() override { is_stopped_ = true; }

 private:
  class Watch final : public DescriptorWatch {
   public:
    Watch(EpollLoop& loop, int descriptor, std::function<void(bool, bool)> on_ready)
        : loop_(loop), descriptor_(descriptor), on_ready_(std::move(on_ready)) {
      set_interest(true, false);
    }
    ~Watch() override {
      if (registered_interest_ != 0) epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
      for (epoll_event& event : loop_.events_) {
        if (event.data.ptr == this) event.data.ptr = nullptr;
      }
    }

    void set_interest(bool is_reading, bool is_writing) override {
      interest_ = (is_reading ? EPOLLIN : 0U) | (is_writing ? EPOLLOUT : 0U);
      register_interest();
    }

    bool is_registered() const { return registered_interest_ == interest_; }

    void handle_event(const epoll_event& event) {
      const uint32_t ready =
          (event.events & (EPOLLERR | EPOLLHUP)) != 0 ? interest_ : event.events & interest_;
      if (ready == 0) return;
      auto on_ready = std::move(on_ready_);  // The call may destroy this watch.
      on_ready((ready & EPOLLIN) != 0, (ready & EPOLLOUT) != 0);
      if (event.data.ptr != nullptr) on_ready_ = std::move(on_ready);
    }

   private:
    // The kernel may lack memory, or the user may have reached fs.epoll.max_user_watches. The descriptor then
    // waits.
    void register_interest() {
      if (interest_ == registered_interest_) return;
      epoll_event event{interest_, {this}};
      // epoll reports a hangup even without an interest.
      const int change = interest_ == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
      if (epoll_ctl(loop_.epoll_.get(), registered_interest_ == 0 ? EPOLL_CTL_ADD : change, descriptor_,
                    &event) == 0) {
        registered_interest_ = interest_;
        return;
      }
      if (!retry_timer_) {
        log_event("{}; retrying", make_system_error("epoll_ctl").value().message);
        retry_timer_ = loop_.create_timer([this] { register_interest(); });
      }
      retry_timer_->set_expiry(Clock::now() + kRegistrationRetryInterval);
    }

    EpollLoop& loop_;
    int descriptor_;
    uint32_t interest_ = 0;
    uint32_t registered_interest_ = 0;
    std::unique_ptr<Timer> retry_timer_;
    std::function<void(bool, bool)> on_ready_;
  };

  class QueuedTimer;
  using TimerQueue = std::multimap<TimePoint, QueuedTimer*>;

  class QueuedTimer final : public Timer {
   public:
    QueuedTimer(EpollLoop& loop, std::function<void()> on_expiry)
        : loop_(loop), on_expiry_(std::make_shared<std::function<void()>>(std::move(on_expiry))) {}
    ~QueuedTimer() override { set_expiry(kNever); }

    void set_expiry(TimePoint time) override {
      TimerQueue& timers = loop_.timers_;
      if (position_ != timers.end()) timers.erase(position_);
      // A timer that a callback sets into the past waits for the next poll.
      position_ = time == kNever ? timers.end() : timers.emplace(std::max(time, loop_.timer_run_time_), this);
    }

    void expire() {
      set_expiry(kNever);
      const auto on_expiry = on_expiry_;  // The call may destroy this timer.
      (*on_expiry)();
    }

   private:
    EpollLoop& loop_;
    TimerQueue::iterator position_ = loop_.timers_.end();
    std::shared_ptr<std::function<void()>> on_expiry_;
  };

  // Returns false if a timer has expired. A timeout that each message postpones costs one system call in half
  // of its duration.
  bool arm_timer_descriptor() {
    if (timers_.empty()) return true;
    const TimePoint now = Clock::now();
    const TimePoint expiry = timers_.begin()->first;
    if (expiry <= now) return false;
    if (armed_time_ <= expiry && armed_time_ > now + (expiry - now) / 2) return true;
    armed_time_ = expiry;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(expiry.time_since_epoch());
    const itimerspec setting{.it_value = {seconds.count(), (expiry.time_since_epoch() - seconds).count()}};
    check_system_call(timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
                      "timerfd_settime");
    return true;
  }

  void handle_events(int timeout_ms) {
    std::array<epoll_event, kMaxEventCount> events;
    const auto on_wakeup = on_wakeup_;
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
    if (timeout_ms != 0) on_wakeup();
    if (event_count < 0 && errno == EINTR) return;
    events_ = std::span(events).first(check_system_call(event_count, "epoll_wait"));
    for (const epoll_event& event : events_) __builtin_prefetch(event.data.ptr);
    step_start_time_ = Clock::now();
    for (const epoll_event& event : events_) {
      if (event.data.ptr == nullptr) continue;
      const char* const cause = event.data.ptr == &task_watch_ ? "results of other threads" : "a descriptor";
      static_cast<Watch*>(event.data.ptr)->handle_event(event);
      finish_step(cause);
    }
    events_ = {};
  }

  void run_timers() {
    step_start_time_ = timer_run_time_ = Clock::now();
    while (!timers_.empty() && timers_.begin()->first < timer_run_time_) {
      timers_.begin()->second->expire();
      finish_step("a timer");
    }
  }

  void finish_step(const char* cause) {
    const TimePoint start_time = std::exchange(step_start_time_, Clock::now());
    if (step_start_time_ - start_time > kMaxStepDuration) log_step(cause, step_start_time_ - start_time);
  }

  [[gnu::cold]] void log_step(const char* cause, Duration duration) {
    if (step_start_time_ < next_step_log_time_ && duration <= logged_step_duration_) return;
    next_step_log_time_ = step_start_time_ + kMinStepLogInterval;
    logged_step_duration_ = duration;
    log_event("a step of the event loop took {} ms, for {}", duration / std::chrono::milliseconds(1), cause);
  }

  void run_tasks() {
    reset_counter(task_descriptor_);
    std::unique_lock lock(mutex_);
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task();
  }

  static void reset_counter(const FileDescriptor& descriptor) {
    eventfd_t count = 0;
    eventfd_read(descriptor.get(), &count);
  }

  const FileDescriptor epoll_{check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  void (*on_wakeup_)();
  bool is_stopped_ = false;
  std::span<epoll_event> events_;  // Those that are being handled. A destroyed watch clears its own.
  TimePoint armed_time_;           // Of `timer_descriptor_`.
  TimePoint timer_run_time_;
  TimePoint step_start_time_;
  TimerQueue timers_;
  const FileDescriptor timer_descriptor_{
      check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "timerfd_create")};
  const FileDescriptor task_descriptor_{check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  Watch timer_watch_{*this, timer_descriptor_.get(),
                     [this](bool, bool) { reset_counter(timer_descriptor_); }};
  Watch task_watch_{*this, task_descriptor_.get(), [this](bool, bool) { run_tasks(); }};
  TimePoint
      next_step_log_time_;  // Until then, only a step that is longer than the last logged one is logged.
  Duration logged_step_duration_{};
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace

std::unique_ptr<EventLoop> create_event_loop(void (*on_wakeup)()) {
  return std::make_unique<EpollLoop>(on_wakeup);
}

}  // namespace tgfs
