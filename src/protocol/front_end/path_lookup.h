// `stat` and directory listings. The nodes answer them; the front end holds no copy of the namespace.
#pragma once

#include <unordered_map>

#include "protocol/front_end/group_service.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class PathLookup {
 public:
  PathLookup(Coordinator& coordinator, std::shared_ptr<MemoryBudget> budget)
      : coordinator_(coordinator), budget_(std::move(budget)) {}

  // Asks one node first, so that the lookups before an open do not each cost a trip to every node.
  void stat_path(const Path& path, Callback<FileStatus> on_done);
  void list_directory(const Path& path, Callback<Listing> on_done);

 private:
  struct Answer {
    std::vector<ListingEntry> entries;
    Undecided undecided;
  };

  struct Query;

  // A stat ends at the first answer that no other node could change, or else a quarter of the timeout after
  // its first answer.
  void query_nodes(const Path& path, bool is_listing, const RangeSet& targets, const Deadlines& deadlines,
                   Callback<Answer> on_done);

  Coordinator& coordinator_;
  std::shared_ptr<MemoryBudget> budget_;
  std::unordered_map<Digest, NodeId, DigestHash> hints_;  // By path: the node that last had it.
};

}  // namespace tgfs
