#include "protocol/node_server/expansion_cache.h"

#include <utility>

#include "protocol/overlay/layout.h"

namespace tgfs {

ExpansionCache::ItemPointer ExpansionCache::find_item(Entry& root, NodeId node, std::string_view path,
                                                      const ExpansionOptions& options) {
  if (!item_ || item_->node != node || item_->path != path || item_->options != options) return nullptr;
  const auto job = root.find_child(kJobsDirectory, Blocking::kForbidden)
                       .and_then([this](const EntryPointer& jobs) {
                         return jobs->find_child(item_->job_name, Blocking::kForbidden);
                       })
                       .and_then([](const EntryPointer& directory) {
                         return directory->describe_job(Blocking::kForbidden);
                       });
  if (!job || !*job || (*job)->version != item_->expansion.job_version) return nullptr;
  was_used_ = true;
  return item_;
}

void ExpansionCache::set_item(const ItemPointer& item) {
  if (item->expansion.job_version == 0) return;
  item_ = item;
  was_used_ = true;
}

void ExpansionCache::drop_unused_item() {
  if (!std::exchange(was_used_, false)) item_.reset();
}

}  // namespace tgfs
