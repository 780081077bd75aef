// A file of `follow/`: a cursor into a growing log, which advances only when the reader acknowledges a batch.
// A read may be repeated by the overlay and its reply may be lost, so a read alone never consumes a line.
// docs/follow.md describes the protocol.
#include <optional>

#include "base/common/lines.h"
#include "base/common/memory_budget.h"
#include "base/common/parsing.h"
#include "base/sets/name_set.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/followed_log.h"

namespace tgfs {
namespace {

constexpr uint64_t kSmallBatchBytes = 2048;

// A batch stays until it is acknowledged, so large ones leave most of the budget to reads and to small
// batches.
Result<uint64_t> reserve_batch(MemoryReservation& memory) {
  const MemoryBudget& budget = *get_process_budget();
  if (budget.get_used_bytes() < budget.get_limit_bytes() / 4 && memory.resize(kMaxBatchBytes))
    return kMaxBatchBytes;
  return memory.resize(kSmallBatchBytes).map([] { return kSmallBatchBytes; });
}

// Removes a number and the space after it from `line`.
Result<uint64_t> take_number(std::string_view& line) {
  const std::string_view word = line.substr(0, line.find(' '));
  const std::optional<uint64_t> number = parse_unsigned<uint64_t>(word);
  if (!number) return make_error(EINVAL, "expected a number, got {:?}", word.substr(0, 128));
  line.remove_prefix(std::min(line.size(), word.size() + 1));
  return *number;
}

std::string format_rotated_files(const FollowedLog::Position& position) {
  std::string text;
  for (const FollowedLog::RotatedFile& file : position.rotated_files) {
    text += fmt::format("{}{}:{}:{}", text.empty() ? "" : ",", file.cursor.inode->get_status().st_ino,
                        file.cursor.offset, compute_checksum(file.cursor));
  }
  return text;
}

class FollowedFile final : public ExportedEntry {
 public:
  using ExportedEntry::ExportedEntry;

  // An acknowledgement does not change the file, so a read-only export takes it too.
  Attributes get_attributes() const override { return kWritableFileAttributes; }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    LogReader reader(blocking);
    const Status pinned =
        range.cursor_mode == CursorMode::kSnapshot ? Status() : log_.pin_successor(blocking);
    if (!pinned && pinned.error().code == EWOULDBLOCK) return forward_error(pinned);
    if (!log_.has_started()) {
      const Status status = saved_position_
                                ? log_.start_at_position(*saved_position_, rotated_positions_, reader)
                                : log_.start_at_range(range, reader);
      if (!status) return forward_error(status);
    }
    if (pending_) return pending_->content;
    const auto memory = std::make_shared<MemoryReservation>(get_process_budget(), MemoryUse::kRead);
    Result<FollowedLog::Batch> batch =
        reserve_batch(*memory).and_then([&](uint64_t size) { return log_.read_batch(size, reader); });
    // The line waits until other batches are acknowledged.
    if (!batch && batch.error().code == ENOBUFS) return make_bytes(fmt::format("{} more\n", round_));
    if (!batch) return forward_error(batch);
    const bool has_lines = batch->text.find('\n') != std::string::npos;
    if (!pinned && !has_lines && !batch->has_more) return forward_error(pinned);
    const std::string fields =
        range.cursor_mode == CursorMode::kResumable ? format_fields(*batch, has_lines) : "";
    Bytes content =
        make_bytes(fmt::format("{}{}{}\n{}", round_, fields, batch->has_more ? " more" : "", batch->text));
    memory->force_size(content.view.size());
    content = attach_reservation(std::move(content), memory);
    if (has_lines || !fields.empty()) {
      pending_ = {round_, content, std::move(batch->end)};
    } else {
      log_.set_position(std::move(batch->end));
    }
    return content;
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    // An empty write is the poll of a reader that cannot take more lines yet.
    if (request.data.empty()) return has_data(request.mode) ? log_.pin_successor(blocking) : Status();
    std::optional<uint64_t> next_round;
    std::vector<SavedPosition> saved_positions;
    std::vector<SavedPosition> rotated_positions;
    bool is_acknowledged = false;
    Status status = for_each_field(request.data, '\n', [&](std::string_view line) -> Status {
      if (line.empty()) return {};
      if (consume_prefix(line, "resume ")) return parse_position(line, saved_positions);
      if (consume_prefix(line, "rotated ")) return parse_position(line, rotated_positions);
      const Result<uint64_t> round = take_number(line);
      if (!round) return forward_error(round);
      if (!next_round) {
        next_round = *round;
      } else if (pending_ && *round == pending_->round) {
        return has_own_name(line).map([&](bool is_named) { is_acknowledged |= is_named; });
      }
      return {};
    });
    if (!status) return status;
    if (next_round <= round_)
      return make_error(EINVAL, "the next round must exceed {}, got {}", round_, next_round.value_or(0));
    if (!saved_positions.empty() && log_.has_started())
      return make_error(EINVAL, "'resume' must precede the first read");
    round_ = *next_round;
    if (!saved_positions.empty()) {
      saved_position_ = saved_positions.back();
      rotated_positions_ = std::move(rotated_positions);
    }
    if (is_acknowledged) {
      log_.set_position(std::exchange(pending_, std::nullopt)->end);
      has_sent_position_ = true;
    }
    return {};
  }

 private:
  struct PendingBatch {
    uint64_t round = 0;
    Bytes content;
    FollowedLog::Position end;
  };

  Result<bool> has_own_name(std::string_view nodes) const {
    return NameSet::parse(nodes).map(
        [this](const NameSet& names) { return names.contains(get_lookup().node_name); });
  }

  // Parses `INODE OFFSET CHECKSUM NODES`, and appends it to `positions` if this node is among NODES.
  Status parse_position(std::string_view line, std::vector<SavedPosition>& positions) const {
    SavedPosition position;
    for (uint64_t* field : {&position.inode_number, &position.offset, &position.checksum}) {
      const Result<uint64_t> number = take_number(line);
      if (!number) return forward_error(number);
      *field = *number;
    }
    return has_own_name(line).map([&](bool is_named) {
      if (is_named) positions.push_back(position);
    });
  }

  // Returns the header's fields for CursorMode::kResumable. A position is relative where it can be, so that
  // the equal batches of several nodes still merge.
  std::string format_fields(const FollowedLog::Batch& batch, bool has_lines) const {
    const LogCursor& start = log_.get_position().cursor;
    const LogCursor& end = batch.end.cursor;
    const std::string rotated_files = format_rotated_files(batch.end);
    const bool has_rotated_change = has_sent_position_
                                        ? rotated_files != format_rotated_files(log_.get_position())
                                        : !rotated_files.empty() || !rotated_positions_.empty();
    std::string fields;
    if (!has_sent_position_ || end.inode != start.inode || !batch.end.gaps.empty()) {
      fields = fmt::format(" inode={} offset={}", end.inode ? end.inode->get_status().st_ino : 0, end.offset);
    } else if (has_lines || has_rotated_change) {
      fields = fmt::format(" advance={}", end.offset - start.offset);
    } else {
      return "";
    }
    fields += fmt::format(" checksum={}", compute_checksum(end));
    if (has_rotated_change) fields += " rotated=" + rotated_files;
    for (const std::string_view gap : batch.end.gaps) fields += fmt::format(" gap={}", gap);
    return fields;
  }

  FollowedLog log_{get_lookup()};
  uint64_t round_ = 0;
  std::optional<SavedPosition> saved_position_;
  std::vector<SavedPosition> rotated_positions_;
  std::optional<PendingBatch> pending_;
  bool has_sent_position_ = false;
};

}  // namespace

EntryPointer make_followed_file(FileLookup lookup) {
  return std::make_shared<FollowedFile>(std::move(lookup));
}

}  // namespace tgfs
