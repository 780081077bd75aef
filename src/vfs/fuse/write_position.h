// Translates the kernel's offsets of one descriptor, whose file position also advances with reads of reports.
#pragma once

#include <optional>
#include <vector>

#include "base/common/chunked_content.h"

namespace tgfs::fuse {

class WritePosition {
 public:
  // Returns the offset in the members' files of a write at the file position `offset`, or kAmbiguousOffset.
  uint64_t translate_offset(uint64_t offset) const;
  // Whether the latest read or write, rather than a seek, explains the file position `offset`.
  bool is_continuation(uint64_t offset) const;
  // Returns how far `offset` is behind an unverified end of the files, unless a write at an offset ended
  // there.
  std::optional<uint64_t> find_distance_from_end(uint64_t offset) const;
  bool has_translation() const { return position_ != write_end_; }
  // Makes a sequential write at the kernel's `position` continue at `write_end`.
  void record_write(uint64_t position, uint64_t write_end);
  void record_report_read(uint64_t offset, const ChunkedContent& content);

  // Records what the caller was told about the size of a group's members.
  void record_size(uint64_t size, bool is_uniform);
  // Follows record_size if the caller has moved its file position to the common `size` of the members.
  void record_seek_to_end(uint64_t size);
  // Follows record_size if the caller, whose file position is `position`, was told `min_size` instead.
  void record_hole(uint64_t min_size, uint64_t position) { hole_ = {min_size, position}; }
  // Whether `offset` is the `min_size` of record_hole.
  bool is_hole_start(uint64_t offset) const { return hole_ && offset == hole_->first; }
  // Records an append to a group, for which the kernel assumed that the members end at `position`.
  void record_append(uint64_t position, uint64_t size);
  // Records the file positions of any append. The kernel derives them from its cached size, which may be
  // stale.
  void record_append_range(uint64_t position, uint64_t size, bool is_group);
  void record_truncation(uint64_t size);
  // Whether `size` is the position of record_hole, and no member was larger.
  bool is_extension(uint64_t size) const;
  // Returns the size that each member must have if the caller has derived `offset` from the end of the files.
  std::optional<uint64_t> find_assumed_size(uint64_t offset) const;
  // As find_assumed_size, for an offset that is known to be derived from the end.
  std::optional<uint64_t> get_assumed_size() const {
    return assumed_ends_ ? std::optional(assumed_ends_->second) : std::nullopt;
  }

 private:
  uint64_t position_ = 0;
  uint64_t write_end_ = 0;
  std::vector<uint64_t> line_ends_;  // Of the latest report read. A shell's `read` seeks back to one.
  // The end of the files that the caller may assume, before and after its appends, unless that is verified.
  std::optional<std::pair<uint64_t, uint64_t>> assumed_ends_;
  std::optional<std::pair<uint64_t, uint64_t>> hole_;  // The arguments of record_hole.
  std::optional<uint64_t> append_end_;
  // Of the consecutive appends up to `append_end_`, unless the caller has been told the real size since.
  std::optional<uint64_t> min_append_position_;
  bool is_size_verified_ = false;
};

}  // namespace tgfs::fuse
