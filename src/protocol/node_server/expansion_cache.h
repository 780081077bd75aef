// Keeps the expansions of the last opens of jobs' files, for an equal open while the job is unchanged.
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
    bool has_stacks = false;  // The matches are stack files of ranks.
    bool was_used = true;
  };
  using ItemPointer = std::shared_ptr<Item>;

  // Asks the provider for the job's version, without blocking. Returns null unless the item is current.
  ItemPointer find_item(Entry& root, NodeId node, std::string_view path, const ExpansionOptions& options);
  // Ignores an item that cannot be reused.
  void add_item(const ItemPointer& item);
  // Drops the items that were not used since the previous call, because they hold the descriptors of their
  // processes.
  void drop_unused_items();

 private:
  // A debugger alternates between `ctl` and a few other files.
  static constexpr size_t kMaxItemCount = 4;

  std::vector<ItemPointer> items_;  // The most recently used one is the first.
};

}  // namespace tgfs
