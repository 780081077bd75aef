// An Environment that records what a state machine asks of it.
#pragma once

#include <deque>
#include <vector>

#include "base/common/environment.h"

namespace tgfs {

struct FakeEnvironment final : Environment {
  TimePoint get_time() override { return now; }
  void set_wakeup(TimePoint /*time*/) override {}
  LinkId open_link(const std::string& /*address*/) override { return ++last_link; }
  void send_message(LinkId /*link*/, std::string_view message) override { messages.emplace_back(message); }
  void send_bulk_message(LinkId link, std::string_view message) override {
    ++bulk_message_count;
    send_message(link, message);
  }
  void pause_background_messages(TimePoint end) override { pause_end = end; }
  void close_link(LinkId /*link*/) override {}
  bool is_link_congested(LinkId /*link*/) override { return is_congested; }
  Duration get_round_trip_time(LinkId /*link*/) override { return round_trip_time; }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    jobs.emplace_back(std::move(work), std::move(on_done));
  }
  Status reserve_thread() override { return thread_status; }
  void request_exit(Status /*status*/) override {}

  void finish_job() {
    const auto [work, on_done] = std::move(jobs.front());
    jobs.pop_front();
    work();
    on_done();
  }

  TimePoint now{std::chrono::seconds(1)};
  TimePoint pause_end;
  LinkId last_link = 100;
  bool is_congested = false;
  Duration round_trip_time{};
  Status thread_status;
  std::vector<std::string> messages;
  size_t bulk_message_count = 0;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs;
};

}  // namespace tgfs
