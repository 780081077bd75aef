#include "protocol/node_server/expansion_cache.h"

#include <algorithm>
#include <utility>

#include "protocol/overlay/layout.h"

namespace tgfs {

ExpansionCache::ItemPointer ExpansionCache::find_item(Entry& root, NodeId node, std::string_view path,
                                                      const ExpansionOptions& options) {
  const auto position = std::ranges::find_if(items_, [&](const ItemPointer& item) {
    return item->node == node && item->path == path && item->options == options;
  });
  if (position == items_.end()) return nullptr;
  Item& item = **position;
  const auto job = root.find_child(kJobsDirectory, Blocking::kForbidden)
                       .and_then([&item](const EntryPointer& jobs) {
                         return jobs->find_child(item.job_name, Blocking::kForbidden);
                       })
                       .and_then([](const EntryPointer& directory) {
                         return directory->describe_job(Blocking::kForbidden);
                       });
  if (!job || !*job || (*job)->version != item.expansion.job_version) {
    items_.erase(position);
    return nullptr;
  }
  item.was_used = true;
  std::rotate(items_.begin(), position, position + 1);
  return items_.front();
}

void ExpansionCache::add_item(const ItemPointer& item) {
  if (item->expansion.job_version == 0) return;
  if (items_.size() == kMaxItemCount) items_.pop_back();
  items_.insert(items_.begin(), item);
}

void ExpansionCache::drop_unused_items() {
  std::erase_if(items_, [](const ItemPointer& item) { return !std::exchange(item->was_used, false); });
}

}  // namespace tgfs
