// A client's blocking connection to the front end.
#pragma once

#include <condition_variable>
#include <mutex>

#include "runtime/client_protocol/channel.h"

namespace tgfs {

// Thread-safe, and the calls of threads are concurrent. One of the waiting threads polls for all.
class Connection {
 public:
  // Takes the value of `--session`. Returns ECONNREFUSED if no front end runs there. With `should_reconnect`,
  // the connection continues at each successor of the front end.
  static Result<std::shared_ptr<Connection>> open(const std::string& session_directory,
                                                  bool should_reconnect);
  Connection(FileDescriptor socket, client_protocol::Channel::Connector reconnect, FileDescriptor wakeup);

  // Runs `start`, which alone may use the channel and its files, and waits for the completion that it gets.
  template <typename Value, typename Starter>
  Result<Value> run_call(Starter start) {
    const auto result = std::make_shared<std::optional<Result<Value>>>();
    run_until([&] { start(channel_, [result](Result<Value> value) { *result = std::move(value); }); },
              [&] { return result->has_value(); }, kNever);
    return std::move(result->value());
  }

  // For a request that may be repeated.
  template <typename Request>
  Result<typename Request::Reply> send_request(const Request& request, Duration timeout) {
    return run_call<typename Request::Reply>([&](client_protocol::Channel& channel, auto on_done) {
      channel.start_call(request, {timeout}, std::move(on_done));
    });
  }

  // Runs `task` as `run_call` runs its `start`, and waits for nothing.
  void run_task(const std::function<void(client_protocol::Channel&)>& task);
  // Waits until the front end closes the connection.
  Status wait_until_closed(Duration timeout);
  void close();

 private:
  void run_until(const std::function<void()>& start, const std::function<bool()>& is_done,
                 TimePoint deadline);
  void poll_channel(std::unique_lock<std::mutex>& lock, TimePoint deadline);

  std::mutex mutex_;
  std::condition_variable has_advanced_;
  client_protocol::Channel channel_;
  const FileDescriptor wakeup_;  // An eventfd, which ends the poll.
  bool has_poller_ = false;
  const pid_t owner_pid_ = ::getpid();
};

}  // namespace tgfs
