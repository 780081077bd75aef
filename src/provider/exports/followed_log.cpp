#include "provider/exports/followed_log.h"

#include <dirent.h>

#include <algorithm>
#include <filesystem>

#include "base/common/digest.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

// Each takes a descriptor.
constexpr size_t kMaxSuccessorCount = 1024;
constexpr size_t kMaxRotatedFileCount = 8;
// How long a rotated file without new lines stays open, unless it has a writer. A removed one holds disk
// space.
constexpr Duration kRotatedFileTimeout = std::chrono::minutes(10);
constexpr Duration kRemovedFileTimeout = std::chrono::minutes(1);

// Whether a later poll of the same file is likely to fail too.
bool is_unreadable(const Error& error) {
  return error.code == EACCES || error.code == EPERM || error.code == ESTALE || error.code == ENOENT ||
         error.code == EINVAL || error.code == ENOTCONN;
}

bool is_absent(const Error& error) { return error.code == ENOENT || error.code == ENOTDIR; }

bool is_same_file(const InodePointer& left, const InodePointer& right) {
  return left && right && left->is_same_file(*right);
}

// Returns a regular file in the directory of `location` that passes both tests, or null. Blocks.
InodePointer find_sibling(const Location& location, const std::function<bool(const dirent&)>& is_candidate,
                          const std::function<bool(const InodePointer&)>& is_match) {
  if (!location.parent || !location.parent->inode) return nullptr;
  const Inode& parent = *location.parent->inode;
  FileDescriptor descriptor(openat(parent.get_descriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(descriptor ? fdopendir(descriptor.get()) : nullptr,
                                                      closedir);
  if (!directory) return nullptr;
  descriptor.release();
  while (const dirent* item = readdir(directory.get())) {
    if (!is_candidate(*item)) continue;
    const Result<InodePointer> inode = parent.pin_child(item->d_name, Blocking::kAllowed);
    if (inode && S_ISREG((*inode)->get_status().st_mode) && is_match(*inode)) return *inode;
  }
  return nullptr;
}

// As find_writers, but a file that has grown beyond the unfinished line at `end` counts as having one.
Writers find_later_writers(const LogCursor& end, uint64_t unfinished_size, Blocking blocking) {
  const Writers writers = find_writers(*end.inode, blocking);
  if (writers != Writers::kNone) return writers;
  const Result<struct stat> status = end.inode->read_status(blocking);
  return status && std::cmp_equal(status->st_size, end.offset + unfinished_size) ? writers : Writers::kSome;
}

// Returns whether `lines` are the last that `file` is read for. Ends their unfinished line if so, or if no
// process can finish it.
bool finish_rotated_file(const FollowedLog::RotatedFile& file, LogLines& lines, bool is_evicted,
                         Blocking blocking, std::set<std::string_view>& gaps) {
  const Result<struct stat> status = file.cursor.inode->read_status(blocking);
  const Duration timeout = status && status->st_nlink == 0 ? kRemovedFileTimeout : kRotatedFileTimeout;
  const bool is_idle = lines.get_whole_size() == 0 && Clock::now() - file.last_use_time >= timeout;
  const uint64_t unfinished_size = lines.text.size() - lines.get_whole_size();
  if (lines.has_more || (!is_idle && !is_evicted && unfinished_size == 0)) return false;
  const Writers writers = find_later_writers(lines.end, unfinished_size, blocking);
  const bool is_last = is_evicted || (is_idle && writers != Writers::kSome);
  if (is_last && writers != Writers::kNone) gaps.insert("released");
  if (unfinished_size > 0 && (is_last || writers == Writers::kNone)) lines.end_line();
  return is_last;
}

// Puts the new lines of the rotated files before those of `batch`. They are read last, so a writer that has
// moved to the new file has all its earlier lines among them.
Status add_rotated_lines(FollowedLog::Batch& batch, const FollowedLog::Position& start, uint64_t max_size,
                         LogReader& reader) {
  std::vector<FollowedLog::RotatedFile> kept_files;
  std::string text;
  FollowedLog::Position rotated_end = start;  // After `text` alone.
  size_t later_file_count = batch.end.rotated_files.size();
  for (FollowedLog::RotatedFile file : batch.end.rotated_files) {
    --later_file_count;
    const auto earlier = std::ranges::find(rotated_end.rotated_files, file.cursor.inode,
                                           [](const auto& other) { return other.cursor.inode; });
    const bool is_new = earlier == rotated_end.rotated_files.end();
    Result<LogLines> lines = is_new ? LogLines{.end = file.cursor} : reader.read_lines(file.cursor, max_size);
    if (!lines && !is_unreadable(lines.error())) return forward_error(lines);
    // A rotated file with other content has been reused, for example for a copy of the log.
    if (!lines || lines->is_truncated) {
      batch.end.gaps.insert(lines ? "truncation" : "unreadable");
      continue;
    }
    const bool is_last =
        !is_new && finish_rotated_file(file, *lines, later_file_count >= kMaxRotatedFileCount,
                                       reader.get_blocking(), batch.end.gaps);
    const size_t size = lines->get_whole_size();
    if (size > 0) file = {lines->end, Clock::now()};
    const bool is_full = lines->has_more || batch.text.size() + text.size() + size > max_size + 1;
    if (!is_full || text.empty()) {
      text.append(lines->text, 0, size);
      if (!is_new) *earlier = file;
    }
    if (is_full) {  // The other lines come in a later batch.
      batch = {std::move(text), std::move(rotated_end), /*has_more=*/true};
      return {};
    }
    if (!is_last) kept_files.push_back(std::move(file));
  }
  batch.end.rotated_files = std::move(kept_files);
  batch.text.insert(0, text);
  return {};
}

}  // namespace

uint64_t compute_checksum(const LogCursor& cursor) {
  return static_cast<uint32_t>(compute_digest(cursor.fingerprint).low);
}

Status FollowedLog::start_at_range(const ByteRange& range, LogReader& reader) {
  const InodePointer& inode = lookup_.target->inode;
  const bool is_snapshot = range.cursor_mode == CursorMode::kSnapshot;
  Position position{{inode}};
  if (inode && (range.is_tail || is_snapshot)) {
    const Result<uint64_t> size = reader.read_size(inode);
    if (!size && !is_snapshot && !successors_.empty() && is_unreadable(size.error())) {
      position_ = std::move(position);  // The first batch leaves this file.
      return {};
    }
    if (!size) return forward_error(size);
    // The lines that were appended since the open are new.
    const uint64_t end = is_snapshot || inode->is_pseudo_file() ? *size : inode->get_status().st_size;
    if (end > *size) {
      position.gaps.insert("truncation");
    } else if (range.is_tail) {
      Result<LogCursor> cursor = is_snapshot && range.length == 0
                                     ? reader.make_cursor(inode, end)
                                     : reader.find_last_lines(inode, range.length, end);
      if (!cursor) return forward_error(cursor);
      position.cursor = std::move(*cursor);
    }
    if (is_snapshot) snapshot_size_ = end;
  }
  position_ = std::move(position);
  return {};
}

// Returns a cursor without an inode if the position no longer exists.
Result<LogCursor> FollowedLog::restore_cursor(const SavedPosition& saved, LogReader& reader) const {
  const auto is_saved_file = [&](const InodePointer& inode) {
    return inode && inode->get_status().st_ino == saved.inode_number;
  };
  // The log's directory may have appeared since the open.
  const Result<LocationPointer> location =
      lookup_.target->inode ? lookup_.target : resolve_path(reader.get_blocking());
  if (!location)
    return is_absent(location.error()) ? Result<LogCursor>(LogCursor()) : forward_error(location);
  InodePointer inode = (*location)->inode;
  if (!is_saved_file(inode)) {
    if (reader.get_blocking() == Blocking::kForbidden) return make_would_block_error();
    // At offset 0, no checksum reveals an unrelated file that has reused the number.
    const std::string& log_name = (*location)->name;
    const auto is_candidate = [&](const dirent& item) {
      return item.d_ino == saved.inode_number &&
             (saved.offset > 0 || std::string_view(item.d_name).starts_with(log_name));
    };
    inode = find_sibling(**location, is_candidate, is_saved_file);
  }
  if (!inode) return LogCursor();
  Result<LogCursor> cursor = reader.make_cursor(inode, saved.offset);
  if (cursor ? compute_checksum(*cursor) != saved.checksum : is_unreadable(cursor.error()))
    return LogCursor();
  return cursor;
}

Status FollowedLog::start_at_position(const SavedPosition& saved,
                                      std::span<const SavedPosition> rotated_positions, LogReader& reader) {
  const InodePointer& named_inode = lookup_.target->inode;
  Position position;
  if (saved.inode_number != 0) {
    const Result<LogCursor> cursor = restore_cursor(saved, reader);
    if (!cursor) return forward_error(cursor);
    // The position stays saved while there is no log, whose file system may have yet to be mounted.
    if (!cursor->inode && !named_inode && successors_.empty()) return make_not_found_error(lookup_.name);
    position.cursor = cursor->inode ? *cursor : LogCursor{named_inode};
    if (!cursor->inode) position.gaps.insert("restart");
  }
  if (rotated_positions.size() > kMaxRotatedFileCount) position.gaps.insert("released");
  for (const SavedPosition& rotated :
       rotated_positions.first(std::min(rotated_positions.size(), kMaxRotatedFileCount))) {
    const Result<LogCursor> cursor = restore_cursor(rotated, reader);
    if (!cursor) return forward_error(cursor);
    if (!cursor->inode) {
      position.gaps.insert("restart");
    } else if (is_same_file(cursor->inode, position.cursor.inode)) {
      position.cursor = *cursor;
    } else {
      position.rotated_files.push_back({*cursor, Clock::now()});
    }
  }
  if (named_inode && !is_same_file(position.cursor.inode, named_inode)) {
    successors_.push_front(named_inode);
    position.gaps.insert("restart");
  }
  std::erase_if(successors_, std::bind_front(is_same_file, position.cursor.inode));
  position_ = std::move(position);
  return {};
}

Result<LocationPointer> FollowedLog::resolve_path(Blocking blocking) const {
  Result<LocationPointer> location = resolve_root(lookup_.root_path, blocking);
  for (const auto& name :
       std::filesystem::path(lookup_.directory_path + '/' + lookup_.name).relative_path()) {
    if (location) location = resolve_child(*location, name.native(), blocking);
  }
  return location;
}

// Each change of the path's file needs exactly one arrival. Those that were counted before the lookup of
// `inode` are in `arrival_count_`.
void FollowedLog::count_unseen_files(const InodePointer& inode) {
  if (inode && !is_same_file(inode, named_inode_)) --arrival_count_;
  if (inode) named_inode_ = inode;
  const bool has_extra_arrival = arrival_count_ > 0;
  if (arrival_count_ < 0) arrival_count_ += watch_.take_arrival_count();
  if (!has_extra_arrival && arrival_count_ >= 0) return;
  arrival_count_ = 0;
  ++unseen_file_count_;
}

Status FollowedLog::pin_successor(Blocking blocking) {
  arrival_count_ += watch_.take_arrival_count();
  const Result<LocationPointer> location = resolve_path(blocking);
  if (!location) return is_absent(location.error()) ? Status() : forward_error(location);
  const InodePointer& inode = (*location)->inode;
  count_unseen_files(successors_.size() < kMaxSuccessorCount ? inode : nullptr);
  watch_.watch_location(**location);
  if (!inode || successors_.size() == kMaxSuccessorCount) return {};
  const auto is_known = std::bind_front(is_same_file, inode);
  const InodePointer& current_inode = position_ ? position_->cursor.inode : lookup_.target->inode;
  if (!is_known(current_inode)) {
    if (std::ranges::none_of(successors_, is_known)) successors_.push_back(inode);
    return {};
  }
  if (inode->get_status().st_dev != current_inode->get_status().st_dev ||
      inode->get_status().st_ino != current_inode->get_status().st_ino) {
    renumbered_inode_ = inode;
  }
  return {};
}

void FollowedLog::set_position(Position position) {
  const auto successor =
      std::ranges::find_if(successors_, std::bind_front(is_same_file, position.cursor.inode));
  if (successor != successors_.end()) successors_.erase(successors_.begin(), successor + 1);
  renumbered_inode_.reset();
  position.gaps.clear();
  position_ = std::move(position);
}

// Returns the file to read after the cursor's, or null. A writer keeps appending to a rotated file until it
// reopens the name, so an empty file is not yet a successor.
Result<InodePointer> FollowedLog::find_successor(LogReader& reader) const {
  for (const InodePointer& inode : successors_) {
    if (!position_->cursor.inode) return inode;
    if (!S_ISREG(inode->get_status().st_mode)) continue;
    const Result<struct stat> status = inode->read_status(reader.get_blocking());
    if (status && status->st_size == 0 && !inode->is_pseudo_file()) {
      // Only an open makes a network file system fetch the size again.
      const Result<uint64_t> size = LogReader(reader.get_blocking()).read_size(inode);
      if (!size && !is_unreadable(size.error())) return forward_error(size);
      if (size.value_or(0) == 0) continue;
    }
    if (!status && !is_unreadable(status.error())) return forward_error(status);
    return inode;
  }
  return nullptr;
}

void FollowedLog::move_to_successor(Position& position, const InodePointer& successor) const {
  std::vector<RotatedFile>& files = position.rotated_files;
  for (const InodePointer& inode : successors_) {
    // A file can get the path back.
    const auto known = std::ranges::find_if(files, std::bind_front(is_same_file, inode),
                                            [](const RotatedFile& file) { return file.cursor.inode; });
    if (inode == successor) {
      position.cursor = known == files.end() ? LogCursor{inode} : known->cursor;
      if (known != files.end()) files.erase(known);
      break;
    }
    if (known == files.end()) files.push_back({{inode}, Clock::now()});
  }
}

Result<FollowedLog::Batch> FollowedLog::read_current_file(uint64_t max_size, LogReader& reader) const {
  // The successor is looked up first: whatever was written before it began is then in the old file.
  const Result<InodePointer> successor = find_successor(reader);
  if (!successor) return forward_error(successor);
  Batch batch{.end = *position_};
  LogCursor& cursor = batch.end.cursor;
  if (is_same_file(cursor.inode, renumbered_inode_)) cursor.inode = renumbered_inode_;
  if (!cursor.inode && !*successor) return make_not_found_error(lookup_.name);
  const auto read_lines = [&] {
    return reader.read_lines(cursor, max_size).map([&](LogLines lines) {
      if (lines.is_truncated) batch.end.gaps.insert("truncation");
      batch.text = std::move(lines.text);
      batch.has_more = lines.has_more;
      cursor = std::move(lines.end);
    });
  };
  Status status = cursor.inode ? read_lines() : Status();
  if (!status && (!*successor || !is_unreadable(status.error()))) return forward_error(status);
  if (!*successor) return batch;
  if (!status) batch.end.gaps.insert("unreadable");
  batch.has_more = true;
  if (batch.text.find('\n') != std::string::npos) return batch;
  // A writer with a block buffer will finish its line in the old file.
  if (!batch.text.empty() &&
      find_later_writers(cursor, batch.text.size(), reader.get_blocking()) != Writers::kNone)
    batch.text.clear();
  cursor.skip_bytes(batch.text);
  if (cursor.inode) batch.end.rotated_files.push_back({cursor, Clock::now()});
  move_to_successor(batch.end, *successor);
  if (!batch.text.empty()) {
    batch.text += '\n';
    return batch;
  }
  // The next read reports an unreadable successor, or leaves it.
  if (status = read_lines(); !status && !is_unreadable(status.error())) return forward_error(status);
  batch.has_more |= *successor != successors_.back();
  return batch;
}

Result<FollowedLog::Batch> FollowedLog::read_snapshot(uint64_t max_size, LogReader& reader) const {
  Result<LogLines> lines = reader.read_lines(position_->cursor, max_size, *snapshot_size_);
  if (!lines) return forward_error(lines);
  if (lines->is_truncated) return make_error(EIO, "the file was truncated while it was read");
  return Batch{std::move(lines->text), {std::move(lines->end)}, lines->has_more};
}

Result<FollowedLog::Batch> FollowedLog::read_batch(uint64_t max_size, LogReader& reader) const {
  if (snapshot_size_) return read_snapshot(max_size, reader);
  Result<Batch> batch = read_current_file(max_size, reader);
  if (!batch) return batch;
  if (const Status status = add_rotated_lines(*batch, *position_, max_size, reader); !status)
    return forward_error(status);
  if (std::exchange(batch->end.unseen_file_count, unseen_file_count_) != unseen_file_count_)
    batch->end.gaps.insert("rotation");
  return batch;
}

}  // namespace tgfs
