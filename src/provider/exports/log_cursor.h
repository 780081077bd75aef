// Reads whole lines from a position in one log file.
#pragma once

#include <map>

#include "provider/exports/inode.h"

namespace tgfs {

inline constexpr uint64_t kMaxBatchBytes = uint64_t{256} << 10;

struct LogCursor {
  InodePointer inode;  // Null until the file exists.
  uint64_t offset = 0;
  // The bytes before `offset`. They reveal a file that was truncated and has grown again.
  std::string fingerprint;

  // Counts `bytes`, which follow `offset`, as read.
  void skip_bytes(std::string_view bytes);
};

struct LogLines {
  std::string text;  // Whole lines, then the unterminated line at the end of the file.
  LogCursor end;     // After the whole lines.
  bool has_more = false;
  bool is_truncated = false;  // The file was truncated, so `text` is from its start.

  size_t get_whole_size() const { return text.rfind('\n') + 1; }
  // Makes the unterminated line a whole one.
  void end_line();
};

// Serves one call. It opens each file once, so that it sees one version of a pseudo file.
class LogReader {
 public:
  explicit LogReader(Blocking blocking) : blocking_(blocking) {}

  Blocking get_blocking() const { return blocking_; }
  Result<uint64_t> read_size(const InodePointer& inode);
  Result<LogCursor> make_cursor(const InodePointer& inode, uint64_t offset);
  // Returns the start of the last `line_count` lines before `end`. If that is 0, an unterminated line is
  // still kept whole.
  Result<LogCursor> find_last_lines(const InodePointer& inode, uint64_t line_count, uint64_t end);
  // Reads at most `max_size` bytes, and none from `end` on. Returns ENOBUFS if the first line needs a
  // `max_size` of kMaxBatchBytes.
  Result<LogLines> read_lines(const LogCursor& cursor, uint64_t max_size, uint64_t end = UINT64_MAX);

 private:
  Result<FileReader*> open_reader(const InodePointer& inode);

  const Blocking blocking_;
  std::map<InodePointer, FileReader> readers_;
};

}  // namespace tgfs
