// The files that have had one log's path, and the reader's position in each.
#pragma once

#include <deque>
#include <set>
#include <span>

#include "provider/exports/exported_entries.h"
#include "provider/exports/log_cursor.h"
#include "provider/exports/log_observation.h"

namespace tgfs {

// Where a reader of an earlier node server stopped.
struct SavedPosition {
  uint64_t inode_number = 0;  // 0 if the file did not exist.
  uint64_t offset = 0;
  uint64_t checksum = 0;
};

uint64_t compute_checksum(const LogCursor& cursor);

class FollowedLog {
 public:
  // A file that has lost the name. A writer appends to it until it reopens the name.
  struct RotatedFile {
    LogCursor cursor;
    TimePoint last_use_time;
  };

  struct Position {
    LogCursor cursor;
    std::vector<RotatedFile> rotated_files;  // The oldest is first.
    std::set<std::string_view> gaps;         // Why lines before this position may be missing.
    uint64_t unseen_file_count = 0;          // As in FollowedLog, when its gap was last reported.
  };

  struct Batch {
    std::string text;  // Whole lines, then the unterminated line at the end of the file.
    Position end;      // After the whole lines.
    bool has_more = false;
  };

  explicit FollowedLog(const FileLookup& lookup) : lookup_(lookup), named_inode_(lookup.target->inode) {}

  // The calls below need a start.
  bool has_started() const { return position_.has_value(); }
  Status start_at_range(const ByteRange& range, LogReader& reader);
  Status start_at_position(const SavedPosition& saved, std::span<const SavedPosition> rotated_positions,
                           LogReader& reader);

  const Position& get_position() const { return *position_; }
  // Returns the lines after the current position, and keeps that position.
  Result<Batch> read_batch(uint64_t max_size, LogReader& reader) const;
  void set_position(Position position);

  // Pins the file that has the path now, so that it is read in its turn even if it loses the name before
  // then. Needs no start.
  Status pin_successor(Blocking blocking);

 private:
  Result<LocationPointer> resolve_path(Blocking blocking) const;
  Result<LogCursor> restore_cursor(const SavedPosition& saved, LogReader& reader) const;
  Result<InodePointer> find_successor(LogReader& reader) const;
  Result<Batch> read_snapshot(uint64_t max_size, LogReader& reader) const;
  Result<Batch> read_current_file(uint64_t max_size, LogReader& reader) const;
  void move_to_successor(Position& position, const InodePointer& successor) const;
  void count_unseen_files(const InodePointer& inode);

  const FileLookup& lookup_;
  std::optional<Position> position_;
  std::optional<uint64_t> snapshot_size_;  // For CursorMode::kSnapshot.
  std::deque<InodePointer> successors_;    // The files that have had the path after the cursor's, in order.
  // Replaces the cursor's inode, after a remount or a rotation by another host has changed its numbers.
  InodePointer renumbered_inode_;
  NameWatch watch_;
  InodePointer named_inode_;        // The latest file that a poll has found at the path.
  int arrival_count_ = 0;           // Of the files that `watch_` has counted, and no poll has found yet.
  uint64_t unseen_file_count_ = 0;  // Of the polls before which another file may have had the path.
};

}  // namespace tgfs
