#include "runtime/transport/event_loop.h"

#include <ev.h>

#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

namespace tgfs {
namespace {

class LibevWatch final : public DescriptorWatch {
 public:
  using Callback = std::function<void(bool, bool)>;

  LibevWatch(struct ev_loop* loop, int descriptor, Callback on_ready)
      : loop_(loop), on_ready_(std::make_shared<Callback>(std::move(on_ready))) {
    ev_io_init(&watcher_, handle_event, descriptor, EV_READ);
    watcher_.data = this;
    ev_io_start(loop_, &watcher_);
  }
  ~LibevWatch() override { ev_io_stop(loop_, &watcher_); }

  void set_interest(bool is_reading, bool is_writing) override {
    const int events = (is_reading ? EV_READ : 0) | (is_writing ? EV_WRITE : 0);
    if (events == (watcher_.events & (EV_READ | EV_WRITE))) return;
    ev_io_stop(loop_, &watcher_);
    ev_io_modify(&watcher_, events);
    if (events != 0) ev_io_start(loop_, &watcher_);
  }

 private:
  static void handle_event(struct ev_loop* /*loop*/, ev_io* watcher, int events) {
    const auto on_ready = static_cast<LibevWatch*>(watcher->data)->on_ready_;
    (*on_ready)((events & EV_READ) != 0, (events & EV_WRITE) != 0);
  }

  struct ev_loop* loop_;
  ev_io watcher_{};
  std::shared_ptr<Callback> on_ready_;  // Shared with a running call, which may destroy the watch.
};

class LibevTimer final : public Timer {
 public:
  using Callback = std::function<void()>;

  LibevTimer(struct ev_loop* loop, Callback on_expiry)
      : loop_(loop), on_expiry_(std::make_shared<Callback>(std::move(on_expiry))) {
    ev_init(&watcher_, handle_event);
    ev_set_priority(&watcher_, EV_MINPRI);  // After the descriptors of the same iteration.
    watcher_.data = this;
  }
  ~LibevTimer() override { ev_timer_stop(loop_, &watcher_); }

  void set_expiry(TimePoint time) override {
    ev_timer_stop(loop_, &watcher_);
    if (time == kNever) return;
    const TimePoint now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> delay = std::max(time, now) - now;
    ev_now_update(loop_);  // libev adds the delay to its cached time.
    ev_timer_set(&watcher_, delay.count(), 0);
    ev_timer_start(loop_, &watcher_);
  }

 private:
  static void handle_event(struct ev_loop* /*loop*/, ev_timer* watcher, int /*events*/) {
    const auto on_expiry = static_cast<LibevTimer*>(watcher->data)->on_expiry_;
    (*on_expiry)();
  }

  struct ev_loop* loop_;
  ev_timer watcher_{};
  std::shared_ptr<Callback> on_expiry_;  // Shared with a running call, which may destroy the timer.
};

// Not libev's default loop, whose SIGCHLD handler would consume the ptrace stops of worker threads.
class LibevLoop final : public EventLoop {
 public:
  LibevLoop() : loop_(ev_loop_new(unsigned{EVBACKEND_EPOLL} | EVFLAG_NOENV | EVFLAG_NOTIMERFD)) {
    if (loop_ == nullptr) throw std::system_error(errno, std::generic_category(), "epoll_create");
    ev_async_init(&task_watcher_, run_tasks);
    task_watcher_.data = this;
    ev_async_start(loop_, &task_watcher_);
  }
  ~LibevLoop() override {
    tasks_.clear();  // A task may own a timer or a watch.
    ev_loop_destroy(loop_);
  }

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, LibevWatch::Callback on_ready) override {
    return std::make_unique<LibevWatch>(loop_, descriptor, std::move(on_ready));
  }

  std::unique_ptr<Timer> create_timer(LibevTimer::Callback on_expiry) override {
    return std::make_unique<LibevTimer>(loop_, std::move(on_expiry));
  }

  void post_task(std::function<void()> task) override {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    lock.unlock();  // The loop's thread often preempts this one, and must not find the mutex locked.
    ev_async_send(loop_, &task_watcher_);
  }

  void run() override { ev_run(loop_, 0); }
  void stop() override { ev_break(loop_, EVBREAK_ALL); }

 private:
  static void run_tasks(struct ev_loop* /*loop*/, ev_async* watcher, int /*events*/) {
    for (const auto& task : static_cast<LibevLoop*>(watcher->data)->take_tasks()) task();
  }

  std::vector<std::function<void()>> take_tasks() {
    const std::lock_guard lock(mutex_);
    return std::exchange(tasks_, {});
  }

  struct ev_loop* loop_;
  ev_async task_watcher_{};
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace

std::unique_ptr<EventLoop> create_event_loop() { return std::make_unique<LibevLoop>(); }

}  // namespace tgfs
