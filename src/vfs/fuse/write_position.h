// Translates the kernel's offsets of one descriptor, whose file position also advances with reads of reports.
#pragma once

#include <functional>
#include <vector>

#include "base/common/chunked_content.h"

namespace tgfs::fuse {

class WritePosition {
 public:
  // Returns the offset in the members' files of a write at the kernel's `offset`, or kAmbiguousOffset.
  // `may_be_sequential` tells whether the descriptor's file position may be `offset`.
  uint64_t translate_offset(uint64_t offset, const std::function<bool()>& may_be_sequential) const;
  // Makes a sequential write at the kernel's `position` continue at `write_end`.
  void record_write(uint64_t position, uint64_t write_end);
  void record_report_read(uint64_t offset, const ChunkedContent& content);

 private:
  uint64_t position_ = 0;
  uint64_t write_end_ = 0;
  std::vector<uint64_t> line_ends_;  // Of the latest report read. A shell's `read` seeks back to one.
};

}  // namespace tgfs::fuse
