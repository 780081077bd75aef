// Runs operations on one node's tree, and holds that node's members of each open group.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "filter/factory.h"
#include "filter/predicate.h"
#include "protocol/node_server/call_scheduler.h"
#include "protocol/node_server/event_server.h"
#include "protocol/node_server/expansion_cache.h"
#include "protocol/node_server/node_read.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

class OperationRunner {
 public:
  OperationRunner(CallScheduler& scheduler, NodeResources resources, NodeTree tree,
                  std::shared_ptr<PluginSource> plugins);

  void run_operation(const OperationContext& context, LookupOperation operation);
  void run_operation(const OperationContext& context, const OpenOperation& operation);
  void run_operation(const OperationContext& context, PinOperation operation);
  void run_operation(const OperationContext& context, ReadOperation operation);
  void run_operation(const OperationContext& context, WriteOperation operation);
  Result<NodeResult> take_events(const OperationContext& context, MemberFiles files,
                                 EventServer& events) const;

  bool has_members(uint64_t group) const;
  // Releases the members of every group that is not in `open_groups`.
  void retain_groups(const RangeSet& open_groups);
  void release_idle_resources(TimePoint now);

 private:
  using Members = std::vector<EntryPointer>;

  struct Group {
    std::shared_ptr<const Members> members;
    bool has_stacks = false;
  };

  void finish_open(const OperationContext& context, const ExpansionCache::ItemPointer& item,
                   const Predicate& predicate, std::vector<std::string> job_names);
  void run_break_command(const OperationContext& context, std::shared_ptr<const Members> members,
                         WriteOperation operation);
  // Returns the entries below which `files.relative_path` applies. Clears that path if the files are pinned.
  Result<std::shared_ptr<const Members>> select_files(MemberFiles& files, std::string_view argument) const;
  Result<std::shared_ptr<const Members>> select_members(uint64_t group, std::string_view argument) const;

  CallScheduler& scheduler_;
  NodeResources resources_;
  std::shared_ptr<const NodeTree> tree_;
  FilterFactory filters_;
  std::map<uint64_t, Group> groups_;
  bool were_stacks_at_hand_ = true;  // False if the last read of stacks needed a worker thread.
  ExpansionCache expansions_;
  TimePoint next_release_time_;
};

}  // namespace tgfs
