// A StateJournal in memory that outlasts the front end, because its supervisor shares it. No change waits for
// a disk.
#pragma once

#include <array>
#include <atomic>

#include "base/common/file_descriptor.h"
#include "base/common/state_journal.h"

namespace tgfs {

// Returns zeroed memory that the processes forked from now on share with this one. It is never freed. Null on
// failure.
void* map_shared_memory(size_t size);

// Two logs of changes. When the active one has grown, a snapshot goes to the other, which then replaces it.
struct JournalStorage {
  static Result<JournalStorage> create();

  std::array<FileDescriptor, 2> logs;
  std::atomic<int>* active_index = nullptr;  // -1 after a failed write: no log has all changes.
};

// Only one exists at a time for a storage, which outlives it.
class SharedJournal final : public MemoryJournal {
 public:
  explicit SharedJournal(const JournalStorage& storage);

  void put_record(JournalTable table, const std::string& key, std::string_view value) override;
  void erase_record(JournalTable table, const std::string& key) override;
  void replace_records(Tables tables) override;

 private:
  void append_change(std::string_view change);
  void write_snapshot();

  const JournalStorage& storage_;
  uint64_t log_size_ = 0;
  uint64_t max_log_size_ = 0;
};

}  // namespace tgfs
