// A client with its own clock and timer, whose call is a write of several parts. It reaches the front end
// through a forwarder, as on a standby's host. The client's ServerClock and the front end's ChangeExpiries
// are the real ones; only the sockets between them are modeled.
#pragma once

#include <deque>

#include "runtime/client_protocol/server_clock.h"
#include "simulator/cluster.h"
#include "vfs/socket/change_expiries.h"

namespace tgfs::simulation {

// A process that runs its tasks in order, but none while it is paused.
class PausableProcess {
 public:
  void run_task(std::function<void()> task);
  void pause() { is_paused_ = true; }
  void resume();

 private:
  bool is_paused_ = false;
  std::deque<std::function<void()>> paused_tasks_;
};

class TimedClient {
 public:
  enum class Outcome : uint8_t { kComplete, kFailed, kTimedOut };

  TimedClient(Scheduler& scheduler, Cluster& cluster) : scheduler_(scheduler), cluster_(cluster) {}

  // Writes `data` `part_count` times. `handle` has the timeout `timeout`. A client makes one such call.
  void start_write(GroupHandle handle, Duration timeout, std::string data, size_t part_count);
  // As after the loss of the connection: the call fails when the front end has answered the new hello.
  void reconnect();

  // Empty until the call has returned.
  std::optional<Outcome> get_outcome() const { return outcome_; }
  PausableProcess& get_process() { return process_; }
  PausableProcess& get_forwarder() { return forwarder_; }

 private:
  // The client's side.
  TimePoint get_time() const;
  void send_request(std::function<void()> on_arrival);
  void send_write();
  void restart_timer(TimePoint start_time);
  void handle_progress();

  // The front end's side.
  DaemonProcess& get_front_end() { return cluster_.get_daemon(kFrontEndHost); }
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }
  void send_response(std::function<void()> on_arrival);
  void handle_write(TimePoint start_time);
  void write_part();
  void schedule_progress();
  void finish_write(Outcome outcome);

  Scheduler& scheduler_;
  Cluster& cluster_;
  PausableProcess process_;
  PausableProcess forwarder_;
  client_protocol::ServerClock server_clock_;
  ChangeExpiries expiries_;
  GroupHandle handle_ = 0;
  Duration timeout_{};
  std::string data_;
  size_t remaining_part_count_ = 0;
  TimePoint start_time_;
  TimePoint expiry_;
  bool is_running_ = false;  // At the front end, as the next one.
  bool is_connection_replaced_ = false;
  std::optional<Outcome> outcome_;
};

}  // namespace tgfs::simulation
