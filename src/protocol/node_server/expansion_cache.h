// Keeps the expansion of the last open of a job's files, for an equal open while the job is unchanged.
#pragma once

#include "protocol/node_server/expansion.h"

namespace tgfs {

class ExpansionCache {
 public:
  struct Item {
    NodeId node = kNoNode;
    std::string path;
    ExpansionOptions options;
    std::string job_name;
    std::string state;  // Of an open that adds nothing to the expansion. Empty until one has needed it.
    Expansion expansion;
  };
  using ItemPointer = std::shared_ptr<Item>;

  // Asks the provider for the job's version, without blocking. Returns null unless the item is current.
  ItemPointer find_item(Entry& root, NodeId node, std::string_view path, const ExpansionOptions& options);
  // Ignores an item that cannot be reused.
  void set_item(const ItemPointer& item);
  // Drops an item that was not used since the previous call, because it holds the descriptors of its
  // processes.
  void drop_unused_item();

 private:
  ItemPointer item_;
  bool was_used_ = false;
};

}  // namespace tgfs
