// Issues clients' operations to the front end, records them in the History, and has each one checked.
#pragma once

#include "simulator/checker.h"
#include "simulator/cluster.h"

namespace tgfs::simulation {

// Every call requires that the front end is running, and that its group `is_open`.
class Recorder {
 public:
  Recorder(Scheduler& scheduler, Cluster& cluster);

  Operation& open_group(const GroupSpec& spec);
  Group& open_subgroup(const Group& parent, const GroupSpec& spec);
  Operation& read_group(Group& group);
  Operation& write_group(Group& group);
  void close_group(Group& group);
  // Restores a group of an earlier front end, as a client does. Does nothing for any other group.
  void restore_group(Group& group);

  bool is_open(const Group& group) const { return group.handle && group.epoch == cluster_.get_epoch(); }
  bool is_pending(const Operation& operation) const {
    return !operation.has_returned() && operation.epoch == cluster_.get_epoch();
  }
  History& get_history() { return history_; }

 private:
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }
  Operation& record_issue(OperationKind kind, Group& group);
  void record_return(Operation& operation);
  Callback<Report> make_report_callback(Operation& operation);
  // Stores `handle` in `group`, and returns the group's folded members.
  Result<std::string> record_handle(Group& group, const Result<GroupHandle>& handle);

  Scheduler& scheduler_;
  Cluster& cluster_;
  History history_;
  Checker checker_;
};

}  // namespace tgfs::simulation
