// `stat` and directory listings. The nodes answer them; the front end holds no copy of the namespace.
#pragma once

#include <unordered_map>

#include "protocol/front_end/group_service.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class PathLookup {
 public:
  // Some members of an open group of directories.
  struct Members {
    uint64_t group = 0;
    std::shared_ptr<const Membership> membership;
    FoldedSet absent_nodes;  // Selected by name, but outside the roster or the named group.
  };

  PathLookup(Coordinator& coordinator, std::shared_ptr<MemoryBudget> budget)
      : coordinator_(coordinator), budget_(std::move(budget)) {}

  // Asks one node first, so that the lookups before an open do not each cost a trip to every node.
  void stat_path(const Path& path, Callback<FileStatus> on_done);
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

  // A stat ends at the first answer that no other node could change, or else a quarter of the timeout after
  // its first answer.
  void query_nodes(const Path& path, bool is_listing, const RangeSet& targets, const Deadlines& deadlines,
                   const Members& members, Callback<Answer> on_done);
  void query_status(const Path& path, const RangeSet& targets, const Members& members,
                    Callback<FileStatus> on_done);
  void query_listing(const Path& path, const RangeSet& targets, const Members& members,
                     Callback<Listing> on_done);

  Coordinator& coordinator_;
  std::shared_ptr<MemoryBudget> budget_;
  std::unordered_map<Digest, NodeId, DigestHash> hints_;  // By path: the node that last had it.
};

}  // namespace tgfs
