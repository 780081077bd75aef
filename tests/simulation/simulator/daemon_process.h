// One incarnation of a daemon: a real state machine and its in-memory Environment.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "simulator/network.h"
#include "simulator/simulated_prober.h"

namespace tgfs::simulation {

struct Usage {
  uint64_t sent_message_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_message_count = 0;
  uint64_t received_bytes = 0;
  uint64_t new_link_count = 0;
  uint64_t accepted_link_count = 0;
  uint64_t max_link_count = 0;
  Duration cpu_time{};  // Real time; only with `measure_cpu_time`.
};

// Outlives the scheduler's events, also after it has ended.
class DaemonProcess final : public Environment {
 public:
  DaemonProcess(Scheduler& scheduler, Network& network, HostIndex host)
      : scheduler_(scheduler), network_(network), host_(host) {}

  void start(std::unique_ptr<StateMachine> state_machine);
  // Without `should_notify_peers`, as after a power loss, a peer learns of the crash only when it next sends.
  void crash(bool should_notify_peers = true);
  void pause();
  void resume();
  void reset_random_link();
  // Makes each `open_link` fail with `kind`, until a call without one.
  void set_local_failure(std::optional<Packet::Kind> kind) { local_failure_ = kind; }

  void set_exit_handler(std::function<void(const Status&)> on_exit) { on_exit_ = std::move(on_exit); }

  HostIndex get_host() const { return host_; }
  bool is_alive() const { return state_machine_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  bool is_running() const { return is_alive() && !is_paused_; }
  uint32_t get_pause_count() const { return pause_count_; }
  Usage take_usage() { return std::exchange(usage_, {}); }
  void measure_cpu_time() { is_measuring_cpu_time_ = true; }
  // Returns the hosts that have sent a message on an open link, the most recent one first.
  std::vector<HostIndex> list_senders() const;
  // Runs `task` on the daemon's thread: now, after a pause, or never if the daemon has ended.
  void run_task(const std::function<void()>& task);

  // Called by the network. The state machine learns of a link that is not announced from its first message.
  LinkId add_socket(const Socket& socket, bool is_announced);
  void receive_packet(const Socket& socket, const Packet& packet);

  TimePoint get_time() override { return scheduler_.get_time() + clock_offset_; }
  void set_wakeup(TimePoint time) override;
  LinkId open_link(const std::string& address) override;
  void send_message(LinkId link, std::string_view message) override;
  void send_bulk_message(LinkId link, std::string_view message) override;
  void send_background_message(LinkId link, std::string_view head, std::string_view payload) override;
  void pause_background_messages(TimePoint end) override;
  void close_link(LinkId link) override;
  void begin_response_wait(LinkId link) override;
  void end_response_wait(LinkId link) override;
  bool is_host_silent(LinkId link) override;
  Duration get_host_silence(LinkId link) override;
  Duration get_link_silence(LinkId link) override;
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override;
  void request_exit(Status status) override;

  bool detects_silence = true;  // False for a host whose firewall keeps its packets from being sent.
  Duration worker_delay{};      // Added to each call on a worker thread.

 private:
  struct Link {
    Socket socket;
    bool is_announced = false;
    uint32_t response_wait_count = 0;
    TimePoint message_time = kNever;  // Of the last one received.
  };

  void send_packet(LinkId link, Packet::Kind kind, std::string_view message);
  void handle_wakeup(TimePoint time);
  void flush_background_messages();
  void terminate(bool should_flush, bool should_notify_peers);

  Scheduler& scheduler_;
  Network& network_;
  HostIndex host_;
  Duration clock_offset_ = host_ * 17min;  // Hosts' monotonic clocks are unrelated.
  std::map<LinkId, Link> links_;
  LinkId last_link_ = kNoLink;
  TimePoint wakeup_time_ = kNever;
  std::optional<Packet::Kind> local_failure_;
  uint32_t pause_count_ = 0;
  bool is_paused_ = false;
  bool is_measuring_cpu_time_ = false;
  Usage usage_;
  TimePoint background_pause_end_;
  std::vector<std::pair<LinkId, std::string>> background_messages_;
  std::function<void(const Status&)> on_exit_;
  std::vector<std::function<void()>> paused_tasks_;
  std::unique_ptr<SimulatedProber> prober_;  // From the first silence on.
  std::unique_ptr<StateMachine> state_machine_;
};

}  // namespace tgfs::simulation
