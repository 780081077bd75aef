// `results/`: the reports of the latest writes.
#pragma once

#include <deque>

#include "base/common/chunked_content.h"
#include "vfs/namespace/subtree.h"

namespace tgfs {

struct StoredReport {
  uint64_t operation = 0;
  ChunkedContent content;
  ClientId client_id = 0;
};

class ResultStore final : public Subtree {
 public:
  // Starts with the reports in `journal`.
  ResultStore(std::shared_ptr<MemoryBudget> budget, std::shared_ptr<StateJournal> journal);

  // The write has happened, so its report is never refused. The oldest reports are dropped beyond 1/32
  // of the budget.
  std::shared_ptr<StoredReport> add_report(uint64_t operation, const ChunkedContent& content,
                                           ClientId client_id);
  // Returns the operation number of the client's latest report.
  std::optional<uint64_t> find_last_operation(ClientId client_id) const;

  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override;

 private:
  Result<std::shared_ptr<StoredReport>> find_report(const Path& path) const;

  std::deque<std::shared_ptr<StoredReport>> reports_;  // In order of completion.
  uint64_t total_bytes_ = 0;
  uint64_t added_count_ = 0;  // Including those of earlier front ends. It is the key in the journal.
  std::shared_ptr<MemoryBudget> budget_;
  std::shared_ptr<StateJournal> journal_;
};

}  // namespace tgfs
