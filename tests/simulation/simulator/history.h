// The record of what clients issued and received, and of the faults that permit a partial result.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/front_end/group_service.h"
#include "simulator/model.h"

namespace tgfs::simulation {

struct GroupSpec {
  std::string file = "ctl";  // Empty for a directory group, the parent of subgroups.
  std::string filter = "classes";
  Range ranks{0, UINT64_MAX};  // The default is `@all`.
  bool selects_nodes = false;  // Adds `nodes/@all/`, so members are named NODE/RANK.
  bool is_view = false;        // Without `selects_nodes`, the path starts with `views/job/`.
  Duration timeout = 5s;
  std::optional<uint64_t> max_bytes;
  bool is_read_at_open = false;
  uint64_t client_id = 0;
  bool skips_stragglers = false;

  bool selects_rank(uint64_t rank) const { return rank >= ranks.begin && rank < ranks.end; }
};

// What a group shares with its subgroups.
struct Membership {
  // The processes that each member's name can denote: those that had the name at some time during the open.
  std::map<std::string, std::vector<const ModelProcess*>> candidates;
  std::vector<OperationIndex> operations;            // In the order issued, from the open on.
  std::map<std::string, OperationIndex> last_reads;  // The last read to which each member contributed.
};

struct Group {
  GroupSpec spec;
  uint64_t epoch = 0;
  std::shared_ptr<Membership> membership;
  std::set<std::string> members;
  std::optional<GroupHandle> handle;  // Set while the group is open.
  std::string checkpoint;
};

enum class OperationKind : uint8_t { kOpen, kRead, kWrite };

struct Operation {
  OperationIndex index = 0;
  OperationKind kind = OperationKind::kOpen;
  Group* group = nullptr;
  TimePoint issue_time;
  Step issue_step = 0;
  uint64_t epoch = 0;  // Of the front end that got the call.
  TimePoint return_time = kNever;
  Step return_step = kNoStep;
  std::map<std::string, std::string> outcomes;  // By member: "ok", "failed", and so on.
  std::function<void()> on_return;

  bool has_returned() const { return return_step != kNoStep; }
};

struct NodeFaults {
  TimePoint impaired_until;  // Includes the time to recover.
  TimePoint last_crash_time;
  TimePoint straggling_until;  // The end of a fault that only `stragglers=skip` need not outlast.
  TimePoint pause_start;       // Of the last pause.
  TimePoint pause_end;
};

struct History {
  std::deque<Group> groups;
  std::deque<Operation> operations;
  std::vector<NodeFaults> node_faults;
  TimePoint impaired_until;      // For faults that can affect any node.
  bool has_overload = false;     // As the option --overload.
  bool has_lost_record = false;  // Nothing then shows a front end the nodes that are silent.
};

}  // namespace tgfs::simulation
