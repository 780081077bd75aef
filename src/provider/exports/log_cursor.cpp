#include "provider/exports/log_cursor.h"

#include <algorithm>

namespace tgfs {
namespace {

constexpr uint64_t kFingerprintBytes = 128;

}  // namespace

void LogCursor::skip_bytes(std::string_view bytes) {
  offset += bytes.size();
  fingerprint += bytes.substr(bytes.size() - std::min(bytes.size(), kFingerprintBytes));
  fingerprint.erase(0, fingerprint.size() - std::min(fingerprint.size(), kFingerprintBytes));
}

void LogLines::end_line() {
  end.skip_bytes(std::string_view(text).substr(get_whole_size()));
  text += '\n';
}

Result<FileReader*> LogReader::open_reader(const InodePointer& inode) {
  if (const auto position = readers_.find(inode); position != readers_.end()) return &position->second;
  Result<FileReader> reader = FileReader::open_inode(*inode, blocking_);
  if (!reader) return forward_error(reader);
  if (const Status status = inode->is_pseudo_file() ? reader->load_content() : Status(); !status)
    return forward_error(status);
  return &readers_.emplace(inode, std::move(*reader)).first->second;
}

Result<uint64_t> LogReader::read_size(const InodePointer& inode) {
  return open_reader(inode).map([](const FileReader* reader) { return reader->get_size(); });
}

Result<LogCursor> LogReader::make_cursor(const InodePointer& inode, uint64_t offset) {
  const uint64_t length = std::min(offset, kFingerprintBytes);
  return open_reader(inode)
      .and_then([&](FileReader* reader) { return reader->read_bytes(offset - length, length); })
      .map([&](const std::string& fingerprint) {
        return LogCursor{inode, offset, fingerprint};
      });
}

Result<LogCursor> LogReader::find_last_lines(const InodePointer& inode, uint64_t line_count, uint64_t end) {
  if (line_count > 0 && end > 0) --end;
  return open_reader(inode)
      .and_then([&](FileReader* reader) { return reader->find_line_start(end, line_count); })
      .and_then([&](uint64_t offset) { return make_cursor(inode, offset); });
}

Result<LogLines> LogReader::read_lines(const LogCursor& cursor, uint64_t max_size, uint64_t end) {
  const Result<FileReader*> reader = open_reader(cursor.inode);
  if (!reader) return forward_error(reader);
  const size_t begin = cursor.fingerprint.size();
  const uint64_t remaining_size = end - cursor.offset;
  const Result<std::string> bytes =
      (*reader)->read_bytes(cursor.offset - begin, begin + std::min(max_size, remaining_size));
  if (!bytes) return forward_error(bytes);
  if (!bytes->starts_with(cursor.fingerprint)) {
    Result<LogLines> lines = read_lines({cursor.inode}, max_size, end);
    if (lines) lines->is_truncated = true;
    return lines;
  }

  LogLines lines{bytes->substr(begin), cursor,
                 bytes->size() == begin + max_size && remaining_size > max_size};
  const size_t length = lines.get_whole_size();
  if (lines.has_more && length == 0) {  // A line longer than a batch is split.
    if (max_size < kMaxBatchBytes) return make_error(ENOBUFS, "a line exceeds max_size {}", max_size);
    lines.end_line();
    return lines;
  }
  lines.end.skip_bytes(std::string_view(lines.text).substr(0, length));
  if (lines.has_more) lines.text.resize(length);
  return lines;
}

}  // namespace tgfs
