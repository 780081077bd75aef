// The tgfs readers of one real file that have not reached its end. Each may belong to a copy of the file onto
// itself. Thread-safe, and no call blocks.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

namespace tgfs {

class ReaderTable {
 public:
  // The number of reads and closes so far.
  using Version = uint64_t;

  Version get_version() const;
  // `reader` identifies an open. One that has made no read counts as unfinished.
  void add_reader(const void* reader);
  void record_read(const void* reader, bool has_reached_end);
  void remove_reader(const void* reader);

  bool has_unfinished_reader() const;
  // Whether `content_size` bytes that were written since `start` may be all that an interrupted copy has
  // written. A copy reads while its destination is open, so a reader that is open and has been idle since
  // `start` is none.
  bool may_have_interrupted_copy(Version start, uint64_t content_size) const;

 private:
  mutable std::mutex mutex_;
  std::map<const void*, Version> read_versions_;  // Of each reader's latest read, or 0 before its first.
  Version abandon_version_ = 0;                   // Of the latest close of an unfinished reader.
  Version version_ = 0;
};

}  // namespace tgfs
