// Writes large and small parts to `upload/file` of all nodes, so that other clients' reads pause writes.
#pragma once

#include "simulator/cluster.h"
#include "simulator/history.h"

namespace tgfs::simulation {

class UploadClient {
 public:
  static constexpr size_t kLargePartBytes = 20'000;

  UploadClient(Scheduler& scheduler, Cluster& cluster, const History& history);

  // Opens, writes and closes at random until `end_time`.
  void schedule_actions(TimePoint end_time);

  // These two require that the front end is running, and that this client is idle.
  void open_upload(Duration timeout);
  void write_part(size_t byte_count, bool is_last = false);
  bool is_idle() const { return !is_waiting_ || epoch_ != cluster_.get_epoch(); }
  // Returns the number of `ok` outcomes of all parts.
  uint64_t get_ok_count() const { return ok_count_; }

 private:
  void run_action();
  void begin_call();
  bool is_healthy() const;
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }

  Scheduler& scheduler_;
  Cluster& cluster_;
  const History& history_;
  std::optional<GroupHandle> handle_;
  uint64_t epoch_ = 0;  // These three are of the open.
  TimePoint open_time_;
  Duration timeout_{};
  uint64_t call_count_ = 0;
  bool is_waiting_ = false;
  uint64_t ok_count_ = 0;
  std::map<uint64_t, std::set<uint32_t>> written_nodes_;  // By the number of the call.
};

}  // namespace tgfs::simulation
