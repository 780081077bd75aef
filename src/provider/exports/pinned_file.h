// The inode behind an open of `files/`.
#pragma once

#include "provider/exports/inode.h"

namespace tgfs {

// An open does not wait for earlier writes. So a replacement that reached the node before the open, and ends
// after it, moves the open to the new inode. The calls of one ordering key never overlap.
class PinnedFile {
 public:
  PinnedFile(uint64_t ordering_key, InodePointer inode);
  PinnedFile(const PinnedFile&) = delete;
  PinnedFile& operator=(const PinnedFile&) = delete;
  ~PinnedFile();

  // Null while the file is missing.
  const InodePointer& get_inode() const { return inode_; }
  void set_inode(InodePointer inode) { inode_ = std::move(inode); }
  // As set_inode, also for the other opens of the file since `arrival_time`.
  void record_replacement(const InodePointer& inode, TimePoint arrival_time);

 private:
  const uint64_t ordering_key_;
  const TimePoint open_time_ = Clock::now();
  InodePointer inode_;
};

// Counts the calls of record_replacement. A lookup during which it changes may have missed one.
uint64_t get_replacement_count();

}  // namespace tgfs
