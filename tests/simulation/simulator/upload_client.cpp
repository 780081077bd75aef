#include "simulator/upload_client.h"

namespace tgfs::simulation {

UploadClient::UploadClient(Scheduler& scheduler, Cluster& cluster, const History& history)
    : scheduler_(scheduler), cluster_(cluster), history_(history) {
  cluster.get_model().on_upload = [this](uint32_t node, const std::string& data) {
    scheduler_.check(written_nodes_[std::stoull(data.substr(data.find(' ')))].insert(node).second,
                     "promise 2: node {} took a part of an upload twice", node);
  };
}

void UploadClient::schedule_actions(TimePoint end_time) {
  scheduler_.schedule_after(scheduler_.draw_duration(100us, 100ms), [this, end_time] {
    if (scheduler_.get_time() >= end_time) return;
    if (is_idle() && cluster_.get_daemon(kFrontEndHost).is_running()) run_action();
    schedule_actions(end_time);
  });
}

void UploadClient::run_action() {
  if (!handle_ || epoch_ != cluster_.get_epoch())
    return open_upload(scheduler_.draw_one<Duration>({400ms, 5s, 5s}));
  if (scheduler_.draw_percent(10)) return get_service().close_group(std::exchange(handle_, {}).value());
  write_part(scheduler_.draw_one<size_t>({20, kLargePartBytes}));
}

void UploadClient::open_upload(Duration timeout) {
  handle_.reset();
  epoch_ = cluster_.get_epoch();
  open_time_ = scheduler_.get_time();
  timeout_ = timeout;
  begin_call();
  const Path path = parse_path(fmt::format("nodes/@all:timeout={}ms/upload/file", timeout / 1ms)).value();
  get_service().open_group(path, OpenMode::kWrite, [this](const Result<GroupHandle>& handle) {
    is_waiting_ = false;
    if (handle) handle_ = *handle;
    scheduler_.check(handle || !is_healthy(), "the open of an upload failed without a fault");
  });
}

void UploadClient::write_part(size_t byte_count, bool is_last) {
  begin_call();
  const auto check_report = [this, number = call_count_](const Result<Report>& report) {
    is_waiting_ = false;
    const uint64_t ok_count = report ? report->ok_count : 0;
    ok_count_ += ok_count;
    scheduler_.check(ok_count <= written_nodes_[number].size(), "promise 2: part {} is ok, but not written",
                     number);
    scheduler_.check(ok_count == cluster_.get_options().model.node_count || !is_healthy(),
                     "part {} of an upload lacks a node without a fault", number);
  };
  // Each part starts as an upload does, with its SIZE.
  const std::string line = fmt::format("{} {}", is_last ? 0 : 2 * byte_count, call_count_);
  get_service().write_group(handle_.value(), {.data = fmt::format("{:<{}}", line, byte_count)}, check_report);
}

void UploadClient::begin_call() {
  is_waiting_ = true;
  const DaemonProcess& front_end = cluster_.get_daemon(kFrontEndHost);
  scheduler_.print_trace("upload call {} starts", call_count_ + 1);
  scheduler_.schedule_after(
      timeout_ + 1ns, [this, &front_end, number = ++call_count_, pause_count = front_end.get_pause_count()] {
        scheduler_.check(number != call_count_ || is_idle() || !front_end.is_alive() ||
                             front_end.get_pause_count() != pause_count,
                         "promise 5: upload call {} missed its deadline", number);
      });
}

bool UploadClient::is_healthy() const {
  return timeout_ >= 1s && history_.impaired_until < open_time_ &&
         std::ranges::all_of(history_.node_faults, [this](const NodeFaults& faults) {
           return std::max(faults.impaired_until, faults.last_crash_time) < open_time_;
         });
}

}  // namespace tgfs::simulation
