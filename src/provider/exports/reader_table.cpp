#include "provider/exports/reader_table.h"

#include <algorithm>

namespace tgfs {

ReaderTable::Version ReaderTable::get_version() const {
  const std::scoped_lock lock(mutex_);
  return version_;
}

void ReaderTable::add_reader(const void* reader) {
  const std::scoped_lock lock(mutex_);
  read_versions_[reader] = 0;
}

void ReaderTable::record_read(const void* reader, bool has_reached_end) {
  const std::scoped_lock lock(mutex_);
  if (has_reached_end) {
    read_versions_.erase(reader);
  } else {
    read_versions_[reader] = ++version_;
  }
}

void ReaderTable::remove_reader(const void* reader) {
  const std::scoped_lock lock(mutex_);
  if (read_versions_.erase(reader) > 0) abandon_version_ = ++version_;
}

bool ReaderTable::has_unfinished_reader() const {
  const std::scoped_lock lock(mutex_);
  return !read_versions_.empty();
}

bool ReaderTable::may_have_interrupted_copy(Version start, uint64_t content_size) const {
  const std::scoped_lock lock(mutex_);
  return abandon_version_ > start || std::ranges::any_of(read_versions_, [&](const auto& entry) {
           return entry.second > start || (entry.second == 0 && content_size == 0);
         });
}

}  // namespace tgfs
