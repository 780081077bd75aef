// A file of `follow/`: a cursor into a growing log, which advances only when the reader acknowledges a batch.
// A read may be repeated by the overlay and its reply may be lost, so a read alone never consumes a line.
// docs/files.md describes the protocol.
#include <algorithm>
#include <deque>
#include <optional>

#include "base/common/lines.h"
#include "base/common/memory_budget.h"
#include "base/sets/name_set.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/exported_entries.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{256} << 10;
constexpr uint64_t kSmallBatchBytes = 2048;
constexpr uint64_t kScanBlockBytes = 8192;
constexpr uint64_t kFingerprintBytes = 128;
// Each takes a descriptor.
constexpr size_t kMaxSuccessorCount = 1024;

struct Cursor {
  InodePointer inode;  // Null until the file exists.
  uint64_t offset = 0;
  // The bytes before `offset`. They reveal a file that was truncated and has grown again.
  std::string fingerprint;
};

struct Batch {
  std::string text;  // Whole lines, then the unterminated line at the end of the file.
  Cursor end;        // After the whole lines.
  bool has_more = false;

  bool has_lines() const { return text.find('\n') != std::string::npos; }
};

// Returns the offset of the last `line_count` lines. If that is 0, an unterminated line is still kept whole.
Result<uint64_t> find_last_lines(FileReader& reader, uint64_t line_count) {
  uint64_t end = reader.get_size() - (line_count > 0 && reader.get_size() > 0 ? 1 : 0);
  while (end > 0) {
    const uint64_t begin = end - std::min(end, kScanBlockBytes);
    const Result<std::string> block = reader.read_bytes(begin, end - begin);
    if (!block) return forward_error(block);
    for (size_t index = block->size(); index > 0; --index) {
      if ((*block)[index - 1] == '\n' && line_count-- <= 1) return begin + index;
    }
    end = begin;
  }
  return 0;
}

Result<Cursor> find_start(const InodePointer& inode, const ByteRange& range, Blocking blocking) {
  if (!inode || !range.is_tail) return Cursor{inode};
  Result<FileReader> reader = FileReader::open_inode(*inode, blocking);
  if (!reader) return forward_error(reader);
  const Result<uint64_t> offset = find_last_lines(*reader, range.length);
  if (!offset) return forward_error(offset);
  const uint64_t length = std::min(*offset, kFingerprintBytes);
  return reader->read_bytes(*offset - length, length).map([&](const std::string& fingerprint) {
    return Cursor{inode, *offset, fingerprint};
  });
}

// A batch stays until it is acknowledged, so large ones leave most of the budget to reads and to small
// batches.
Result<uint64_t> reserve_batch(MemoryReservation& memory) {
  const MemoryBudget& budget = *get_process_budget();
  if (budget.get_used_bytes() < budget.get_limit_bytes() / 4 && memory.resize(kMaxBatchBytes))
    return kMaxBatchBytes;
  return memory.resize(kSmallBatchBytes).map([] { return kSmallBatchBytes; });
}

// Returns ENOBUFS if the first line needs a `max_size` of kMaxBatchBytes.
Result<Batch> read_batch(const Cursor& cursor, uint64_t max_size, Blocking blocking) {
  Result<FileReader> reader = FileReader::open_inode(*cursor.inode, blocking);
  if (!reader) return forward_error(reader);
  const size_t begin = cursor.fingerprint.size();
  const Result<std::string> bytes = reader->read_bytes(cursor.offset - begin, begin + max_size);
  if (!bytes) return forward_error(bytes);
  if (!bytes->starts_with(cursor.fingerprint)) return read_batch({cursor.inode}, max_size, blocking);

  Batch batch{.text = bytes->substr(begin), .has_more = bytes->size() == begin + max_size};
  size_t length = batch.text.rfind('\n') + 1;
  if (batch.has_more && length == 0) {  // A line longer than a batch is split.
    if (max_size < kMaxBatchBytes) return make_error(ENOBUFS, "a line exceeds max_size {}", max_size);
    length = batch.text.size();
    batch.text += '\n';
  } else if (batch.has_more) {
    batch.text.resize(length);
  }
  const size_t fingerprint_length = std::min(begin + length, kFingerprintBytes);
  batch.end = {cursor.inode, cursor.offset + length,
               bytes->substr(begin + length - fingerprint_length, fingerprint_length)};
  return batch;
}

class FollowedFile final : public ExportedEntry {
 public:
  using ExportedEntry::ExportedEntry;

  // An acknowledgement does not change the file, so a read-only export takes it too.
  Attributes get_attributes() const override { return kWritableFileAttributes; }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (!cursor_) {
      Result<Cursor> start = find_start(get_lookup().target->inode, range, blocking);
      if (!start) return forward_error(start);
      cursor_ = std::move(*start);
    }
    const Status pinned = pin_successor(blocking);
    if (pending_ && (pinned || pinned.error().code != EWOULDBLOCK)) return pending_->content;
    if (!pinned) return forward_error(pinned);
    const auto memory = std::make_shared<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
    const Result<Batch> batch =
        reserve_batch(*memory).and_then([&](uint64_t size) { return read_next_batch(size, blocking); });
    // The line waits until other batches are acknowledged.
    if (!batch && batch.error().code == ENOBUFS) return make_bytes(fmt::format("{} more\n", round_));
    if (!batch) return forward_error(batch);
    Bytes content = make_bytes(fmt::format("{}{}\n{}", round_, batch->has_more ? " more" : "", batch->text));
    memory->force_size(content.view.size());
    content = attach_reservation(std::move(content), memory);
    if (batch->has_lines()) {
      pending_ = {round_, content, batch->end};
    } else {
      move_cursor(batch->end);
    }
    return content;
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    // An empty write is the poll of a reader that cannot take more lines yet.
    if (request.data.empty()) return cursor_ ? pin_successor(blocking) : Status();
    std::optional<uint32_t> next_round;
    bool is_acknowledged = false;
    Status status = for_each_field(request.data, '\n', [&](std::string_view line) -> Status {
      if (line.empty()) return {};
      const std::optional<uint32_t> round = parse_numeric_name(line.substr(0, line.find(' ')));
      if (!round)
        return make_error(EINVAL, "expected a round number, got {:?}", line.substr(0, kFingerprintBytes));
      if (!next_round) {
        next_round = round;
      } else if (pending_ && round == pending_->round) {
        const Result<NameSet> nodes = NameSet::parse(line.substr(line.find(' ') + 1));
        if (!nodes) return forward_error(nodes);
        is_acknowledged |= nodes->contains(get_lookup().node_name);
      }
      return {};
    });
    if (!status) return status;
    if (next_round <= round_)
      return make_error(EINVAL, "the next round must exceed {}, got {}", round_, next_round.value_or(0));
    round_ = *next_round;
    if (is_acknowledged) move_cursor(std::exchange(pending_, std::nullopt)->end);
    return {};
  }

 private:
  struct PendingBatch {
    uint32_t round = 0;
    Bytes content;
    Cursor end;
  };

  // Pins the file that has the name now, so that it is read in its turn even if it loses the name before
  // then.
  Status pin_successor(Blocking blocking) {
    const Result<LocationPointer> location =
        resolve_child(get_lookup().directory, get_lookup().name, blocking);
    if (!location) return forward_error(location);
    const InodePointer& inode = (*location)->inode;
    if (!inode || successors_.size() == kMaxSuccessorCount) return {};
    const auto is_known = [&](const InodePointer& other) { return other && other->is_same_file(*inode); };
    if (!is_known(cursor_->inode) && std::ranges::none_of(successors_, is_known))
      successors_.push_back(inode);
    return {};
  }

  void move_cursor(Cursor cursor) {
    const auto position = std::ranges::find(successors_, cursor.inode);
    if (position != successors_.end()) successors_.erase(successors_.begin(), position + 1);
    cursor_ = std::move(cursor);
  }

  // Returns the file to read after the cursor's, or null. A writer keeps appending to a rotated file until it
  // reopens the name, so an empty file is not yet a successor.
  Result<InodePointer> find_successor(Blocking blocking) const {
    for (const InodePointer& inode : successors_) {
      if (!cursor_->inode) return inode;
      if (!S_ISREG(inode->get_status().st_mode)) continue;
      const Result<FileReader> reader = FileReader::open_inode(*inode, blocking);
      if (!reader) return forward_error(reader);
      if (reader->get_size() > 0) return inode;
    }
    return nullptr;
  }

  Result<Batch> read_next_batch(uint64_t max_size, Blocking blocking) const {
    // The successor is looked up first: whatever was written before it began is then in the old file.
    const Result<InodePointer> successor = find_successor(blocking);
    if (!successor) return forward_error(successor);
    if (!cursor_->inode && !*successor) return make_not_found_error(get_lookup().name);
    Result<Batch> batch = cursor_->inode ? read_batch(*cursor_, max_size, blocking) : Batch();
    if (!batch || !*successor) return batch;
    if (batch->text.empty()) {
      return read_batch({*successor}, max_size, blocking).map([&](Batch first) {
        first.has_more |= *successor != successors_.back();
        return first;
      });
    }
    if (!batch->has_lines()) *batch = {batch->text + '\n', {*successor}};
    batch->has_more = true;
    return batch;
  }

  uint32_t round_ = 0;
  std::optional<Cursor> cursor_;  // Set by the first read.
  std::optional<PendingBatch> pending_;
  std::deque<InodePointer> successors_;  // The files that have had the name after the cursor's, in order.
};

}  // namespace

EntryPointer make_followed_file(FileLookup lookup) {
  return std::make_shared<FollowedFile>(std::move(lookup));
}

}  // namespace tgfs
