#include "timed_client.h"

namespace tgfs::simulation {
namespace {

using client_protocol::compute_call_expiry;
using client_protocol::kDeadlineTolerance;

constexpr Duration kHopLatency = 100us;
constexpr client_protocol::CallId kCall = 1;
constexpr client_protocol::FileId kFile = 1;

}  // namespace

void PausableProcess::run_task(std::function<void()> task) {
  is_paused_ ? paused_tasks_.push_back(std::move(task)) : task();
}

void PausableProcess::resume() {
  is_paused_ = false;
  for (const auto& task : std::exchange(paused_tasks_, {})) task();
}

// Unrelated to the front end's clock, and faster by 500 ppm, so that the timer fires early.
TimePoint TimedClient::get_time() const {
  return scheduler_.get_time() + scheduler_.get_time().time_since_epoch() / 2000 + 5h;
}

void TimedClient::send_request(std::function<void()> on_arrival) {
  scheduler_.schedule_after(kHopLatency, [this, on_arrival = std::move(on_arrival)] {
    forwarder_.run_task([this, on_arrival] {
      scheduler_.schedule_after(kHopLatency, [this, on_arrival] { get_front_end().run_task(on_arrival); });
    });
  });
}

void TimedClient::send_response(std::function<void()> on_arrival) {
  const auto receive = [this, on_arrival = std::move(on_arrival), server_time = get_front_end().get_time()] {
    server_clock_.record_response(start_time_, server_time, get_time());
    if (!outcome_) on_arrival();
  };
  scheduler_.schedule_after(kHopLatency, [this, receive] {
    forwarder_.run_task([this, receive] {
      scheduler_.schedule_after(kHopLatency, [this, receive] { process_.run_task(receive); });
    });
  });
}

void TimedClient::start_write(GroupHandle handle, Duration timeout, std::string data, size_t part_count) {
  handle_ = handle;
  timeout_ = timeout;
  data_ = std::move(data);
  remaining_part_count_ = part_count;
  restart_timer(start_time_ = get_time());
  send_request([this] { send_response([this] { send_write(); }); });
}

void TimedClient::reconnect() {
  send_request([this] {
    is_connection_replaced_ = true;
    expiries_.revoke_all_changes();
    send_response([this] { outcome_ = Outcome::kFailed; });
  });
}

void TimedClient::send_write() {
  const TimePoint start_time = server_clock_.convert_start_time(start_time_, timeout_).value();
  send_request([this, start_time] { handle_write(start_time); });
}

void TimedClient::restart_timer(TimePoint start_time) {
  expiry_ = start_time + timeout_ + kDeadlineTolerance;
  scheduler_.schedule_after((expiry_ - get_time()) * 2000 / 2001 + 1us, [this] {
    process_.run_task([this] {
      if (outcome_ || get_time() < expiry_) return;
      outcome_ = Outcome::kTimedOut;
      send_request([this] { expiries_.revoke_changes(kFile); });
    });
  });
}

void TimedClient::handle_progress() {
  restart_timer(get_time());
  const TimePoint start_time =
      server_clock_.convert_start_time(get_time(), client_protocol::kNoTimeout).value();
  send_request(
      [this, start_time] { expiries_.renew_change(kCall, compute_call_expiry(start_time, timeout_)); });
}

void TimedClient::handle_write(TimePoint start_time) {
  const TimePoint expiry = compute_call_expiry(start_time, timeout_);
  if (is_connection_replaced_ || get_front_end().get_time() >= expiry) return finish_write(Outcome::kFailed);
  is_running_ = true;
  if (remaining_part_count_ > 1) schedule_progress();
  get_service().set_write_expiry(handle_, expiries_.add_change(kCall, kFile, expiry, /*is_dependent=*/true));
  get_service().set_write_wait(handle_, get_front_end().get_time() - start_time);
  write_part();
}

// As the file layer does, it continues while any member is `ok`.
void TimedClient::write_part() {
  get_service().write_group(handle_, {.data = data_}, [this](const Result<Report>& report) {
    if (report && report->ok_count > 0 && --remaining_part_count_ > 0) return write_part();
    finish_write(report && report->is_complete() ? Outcome::kComplete : Outcome::kFailed);
  });
}

void TimedClient::schedule_progress() {
  scheduler_.schedule_after(timeout_ / 5, [this] {
    get_front_end().run_task([this] {
      if (!is_running_) return;
      send_response([this] { handle_progress(); });
      schedule_progress();
    });
  });
}

void TimedClient::finish_write(Outcome outcome) {
  is_running_ = false;
  expiries_.remove_change(kCall);
  send_response([this, outcome] { outcome_ = outcome; });
}

}  // namespace tgfs::simulation
