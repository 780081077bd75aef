// `stat` and directory listings. The nodes answer them; the front end holds no copy of the namespace.
#pragma once

#include <unordered_map>

#include "protocol/front_end/open_operation.h"

namespace tgfs {

class PathLookup {
 public:
  // Some members of an open group.
  struct Members {
    uint64_t group = 0;
    std::shared_ptr<const Membership> membership;
    bool has_node_names = false;  // A selector of nodes names the members.
    bool is_merged = false;       // As in LookupOperation.
    bool is_exclusive = true;     // As in OpenRecord.
  };

  PathLookup(Coordinator& coordinator, JobHistory& history, JobLocator& locator,
             std::shared_ptr<MemoryBudget> budget)
      : coordinator_(coordinator), history_(history), locator_(locator), budget_(std::move(budget)) {}

  // Asks one node first, so that the lookups before an open do not each cost a round trip to every node.
  void stat_path(const Path& path, Callback<FileStatus> on_done);
  // Opens the directory as a group, and lists its members.
  void list_directory(const Path& path, Callback<Listing> on_done);
  // The first component of `path` has selected `members`.
  void stat_member_path(const Path& path, const Members& members, Callback<FileStatus> on_done);
  void list_member_directory(const Path& path, const Members& members, Callback<Listing> on_done);

 private:
  struct Answer {
    std::vector<ListingEntry> entries;
    Undecided undecided;
  };

  struct Query;

  // Resolves `path` as an open does, within `timeout`. The receiver removes the group.
  void resolve_path(Path path, Duration timeout, Callback<OpenedGroup> on_done);
  // `node_path` is what the nodes walk: with `members`, it starts at each of them. A stat ends at the first
  // answer that no other node could change, or else a quarter of the timeout after its first answer.
  void query_nodes(const Path& path, const Path& node_path, bool is_listing, const RangeSet& targets,
                   const Deadlines& deadlines, const Members& members, Callback<Answer> on_done);
  void query_status(const Path& path, const Path& node_path, const RangeSet& targets, const Members& members,
                    Callback<FileStatus> on_done);
  void query_listing(const Path& path, const Path& node_path, const RangeSet& targets,
                     const Deadlines& deadlines, const Members& members, Callback<Listing> on_done);

  Coordinator& coordinator_;
  JobHistory& history_;
  JobLocator& locator_;
  std::shared_ptr<MemoryBudget> budget_;
  std::unordered_map<Digest, NodeId, DigestHash> hints_;  // By path: the node that last had it.
};

}  // namespace tgfs
