// Ownership of an open group.
#pragma once

#include <memory>

#include "vfs/namespace/merged_results.h"
#include "vfs/namespace/read_ahead.h"
#include "vfs/namespace/recent_rewrites.h"
#include "vfs/namespace/result_store.h"
#include "vfs/namespace/unfinished_reads.h"

namespace tgfs {

// What open files share. FileSystem is its only owner.
struct FileContext {
  FileContext(GroupService& group_service, const std::shared_ptr<StateJournal>& state_journal)
      : service(group_service),
        journal(state_journal),
        lineage_id(group_service.resume_lineage(state_journal)),
        results(group_service.get_budget(), state_journal) {}

  GroupService& service;
  std::shared_ptr<StateJournal> journal;
  uint32_t lineage_id;
  ResultStore results;
  ReadAheadSet read_aheads;
  MergedResults merged_results;
  RecentRewrites rewrites;
  UnfinishedReads unfinished_reads;
  uint64_t ended_write_count = 0;  // Of the writes that may have changed a real file.
};

// Closes its group when destroyed, unless the FileSystem is gone: the service's own destructor drops the
// callbacks of pending operations, and with them their files.
class ScopedGroup {
 public:
  ScopedGroup(std::weak_ptr<FileContext> context, GroupHandle handle)
      : context_(std::move(context)), handle_(handle) {}
  ScopedGroup(ScopedGroup&&) noexcept = default;
  ScopedGroup& operator=(ScopedGroup&&) = delete;
  ~ScopedGroup() {
    if (const auto context = context_.lock()) context->service.close_group(handle_);
  }

  GroupHandle get_handle() const { return handle_; }
  GroupService& get_service() const { return context_.lock()->service; }
  ResultStore& get_results() const { return context_.lock()->results; }
  ReadAheadSet& get_read_aheads() const { return context_.lock()->read_aheads; }
  MergedResults& get_merged_results() const { return context_.lock()->merged_results; }
  RecentRewrites& get_rewrites() const { return context_.lock()->rewrites; }
  UnfinishedReads& get_unfinished_reads() const { return context_.lock()->unfinished_reads; }
  uint64_t get_ended_write_count() const { return context_.lock()->ended_write_count; }
  void record_write_end() const { ++context_.lock()->ended_write_count; }

 private:
  std::weak_ptr<FileContext> context_;
  GroupHandle handle_;
};

}  // namespace tgfs
