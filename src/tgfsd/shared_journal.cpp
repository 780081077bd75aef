#include "tgfsd/shared_journal.h"

#include <sys/mman.h>

#include "base/common/codec.h"

namespace tgfs {
namespace {

constexpr uint64_t kMinCompactedBytes = 256 << 10;

bool write_bytes(const FileDescriptor& log, std::string_view bytes, uint64_t offset) {
  return ::pwrite(log.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

}  // namespace

void* map_shared_memory(size_t size) {
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

Result<JournalStorage> JournalStorage::create() {
  JournalStorage storage{.active_index = static_cast<std::atomic<int>*>(map_shared_memory(sizeof(int)))};
  for (FileDescriptor& log : storage.logs) log.reset(::memfd_create("tgfs-journal", MFD_CLOEXEC));
  if (storage.active_index == nullptr || !storage.logs[0] || !storage.logs[1])
    return make_system_error("cannot create the front end's journal");
  return storage;
}

SharedJournal::SharedJournal(const JournalStorage& storage) : storage_(storage) {
  const int index = *storage.active_index;
  const std::string log =
      index < 0 ? "" : read_file(get_descriptor_path(storage.logs.at(index))).value_or("");
  // A crash can truncate the last change, of which no client has been told.
  std::ignore = catch_decode_error([&] {
    for (ByteReader reader(log); reader.get_remaining_size() > 0;) {
      JournalChange change;
      reader.read(change);
      change.value ? MemoryJournal::put_record(change.table, change.key, *change.value)
                   : MemoryJournal::erase_record(change.table, change.key);
    }
    return Status();
  });
  write_snapshot();
}

void SharedJournal::put_record(JournalTable table, const std::string& key, std::string_view value) {
  MemoryJournal::put_record(table, key, value);
  append_change(encode_value(JournalChange{table, key, value}));
}

void SharedJournal::erase_record(JournalTable table, const std::string& key) {
  MemoryJournal::erase_record(table, key);
  append_change(encode_value(JournalChange{table, key}));
}

void SharedJournal::replace_records(Tables tables) {
  MemoryJournal::replace_records(std::move(tables));
  write_snapshot();
}

void SharedJournal::append_change(std::string_view change) {
  const uint64_t offset = std::exchange(log_size_, log_size_ + change.size());
  const int index = *storage_.active_index;
  if (log_size_ > max_log_size_ || (index >= 0 && !write_bytes(storage_.logs.at(index), change, offset)))
    write_snapshot();
}

void SharedJournal::write_snapshot() {
  std::string snapshot;
  for (const auto& [table, records] : get_tables()) {
    for (const auto& [key, value] : records) ByteWriter(snapshot).write(JournalChange{table, key, value});
  }
  const int index = *storage_.active_index == 0 ? 1 : 0;
  const FileDescriptor& log = storage_.logs.at(index);
  *storage_.active_index = ::ftruncate(log.get(), 0) == 0 && write_bytes(log, snapshot, 0) ? index : -1;
  std::ignore = ::ftruncate(storage_.logs.at(1 - index).get(), 0);
  log_size_ = snapshot.size();
  max_log_size_ = 2 * log_size_ + kMinCompactedBytes;
}

}  // namespace tgfs
