#include "provider/exports/pinned_file.h"

#include <atomic>
#include <map>
#include <mutex>
#include <set>

namespace tgfs {
namespace {

struct OpenFiles {
  std::mutex mutex;
  std::map<uint64_t, std::set<PinnedFile*>> files_by_key;
  std::atomic<uint64_t> replacement_count = 0;
};

// Never destroyed, because a blocked worker thread can outlive `main`.
OpenFiles& get_open_files() {
  static OpenFiles& files = *new OpenFiles;
  return files;
}

}  // namespace

PinnedFile::PinnedFile(uint64_t ordering_key, InodePointer inode)
    : ordering_key_(ordering_key), inode_(std::move(inode)) {
  const std::scoped_lock lock(get_open_files().mutex);
  get_open_files().files_by_key[ordering_key_].insert(this);
}

PinnedFile::~PinnedFile() {
  const std::scoped_lock lock(get_open_files().mutex);
  const auto position = get_open_files().files_by_key.find(ordering_key_);
  position->second.erase(this);
  if (position->second.empty()) get_open_files().files_by_key.erase(position);
}

void PinnedFile::record_replacement(const InodePointer& inode, TimePoint arrival_time) {
  std::vector<InodePointer> old_inodes;  // Released after the lock, because that may block.
  const std::scoped_lock lock(get_open_files().mutex);
  ++get_open_files().replacement_count;
  for (PinnedFile* file : get_open_files().files_by_key.at(ordering_key_)) {
    if (file == this || file->open_time_ > arrival_time)
      old_inodes.push_back(std::exchange(file->inode_, inode));
  }
}

uint64_t get_replacement_count() { return get_open_files().replacement_count; }

}  // namespace tgfs
