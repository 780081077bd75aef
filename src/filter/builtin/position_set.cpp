#include "filter/builtin/position_set.h"

namespace tgfs {
namespace {

constexpr uint64_t kBytesPerRun = 2;

size_t get_bitmap_size(uint32_t member_count) { return (size_t{member_count} + 7) / 8; }

// `bits` has at most 56 bits.
void set_bits(char* bitmap, uint64_t position, uint64_t bits) {
  uint64_t word = 0;
  std::memcpy(&word, &bitmap[position / 8], sizeof word);
  word |= bits << position % 8;
  std::memcpy(&bitmap[position / 8], &word, sizeof word);
}

uint64_t count_runs(const PositionSet& bitmap) {
  uint64_t run_count = 0;
  for (size_t offset = 0, previous_bit = 0; offset < bitmap.data.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = bitmap.load_word(offset);
    run_count += std::popcount(word & ~(word << 1 | std::exchange(previous_bit, word >> 63)));
  }
  return run_count;
}

}  // namespace

void PositionSet::encode(ByteWriter& writer) const {
  writer.write_varint(data.size() * 2 + (is_bitmap ? 1 : 0));
  writer.write_raw(data);
}

void PositionSet::decode(ByteReader& reader) {
  const uint64_t header = reader.read_varint();
  data = reader.read_raw(header / 2);
  is_bitmap = header % 2 != 0 && !data.empty();
}

void PositionSet::check_bitmap(uint32_t member_count) const {
  if (data.size() != get_bitmap_size(member_count) ||
      (member_count % 8 != 0 && static_cast<uint8_t>(data.back()) >> member_count % 8 != 0))
    throw DecodeError("wrong size of a bitmap of members");
}

uint32_t PositionSet::count_positions(uint32_t member_count) const {
  uint32_t count = 0;
  if (is_bitmap) {
    check_bitmap(member_count);
    for (size_t offset = 0; offset < data.size(); offset += sizeof(uint64_t))
      count += std::popcount(load_word(offset));
  } else {
    visit_runs(member_count, [&count](Range run) {
      count += run.end - run.begin;
      return true;
    });
  }
  if (count == 0) throw DecodeError("stack without members");
  return count;
}

void PositionSet::add_to_bitmap(char* bitmap, uint64_t offset, uint32_t member_count) const {
  constexpr uint64_t kStepBits = 56;
  constexpr uint64_t kStepMask = (uint64_t{1} << kStepBits) - 1;
  if (is_bitmap) {
    check_bitmap(member_count);
    for (uint64_t position = 0; position < member_count; position += kStepBits)
      set_bits(bitmap, offset + position, load_word(position / 8) & kStepMask);
    return;
  }
  visit_runs(member_count, [&](Range run) {
    for (; run.begin < run.end; run.begin += kStepBits)
      set_bits(bitmap, offset + run.begin,
               kStepMask >> (kStepBits - std::min(run.end - run.begin, kStepBits)));
    return true;
  });
}

void PositionSetMerger::add_piece(uint32_t set_index, uint32_t offset, uint32_t member_count,
                                  PositionSet piece) {
  const auto piece_index = static_cast<uint32_t>(pieces_.size());
  if (set_index == lists_.size()) {
    lists_.push_back({piece_index, piece_index});
  } else if (Piece& last = pieces_[lists_[set_index].last];
             piece.is_full() && last.set.is_full() && last.offset + last.member_count == offset) {
    last.member_count += member_count;
    return;
  } else {
    lists_[set_index].last = last.next = piece_index;
  }
  lists_[set_index].byte_count += piece.data.size() + kBytesPerRun;
  pieces_.push_back({piece, offset, member_count});
}

PositionSet PositionSetMerger::build_set(uint32_t set_index, uint32_t member_count) {
  const PieceList& list = lists_[set_index];
  const Piece& first = pieces_[list.first];
  if (first.member_count == member_count) return first.set;
  // A byte of a bitmap has up to four runs.
  if (list.byte_count * 4 * kBytesPerRun < get_bitmap_size(member_count)) return build_runs(first);
  const PositionSet bitmap = build_bitmap(list, member_count);
  if (count_runs(bitmap) * (kBytesPerRun + 1) >= bitmap.data.size()) return bitmap;
  return build_runs({bitmap, 0, member_count});
}

PositionSet PositionSetMerger::build_bitmap(const PieceList& list, uint32_t member_count) {
  bitmap_.assign(get_bitmap_size(member_count) + sizeof(uint64_t), '\0');
  for (uint32_t index = list.first; index != kNoPiece; index = pieces_[index].next)
    pieces_[index].set.add_to_bitmap(bitmap_.data(), pieces_[index].offset, pieces_[index].member_count);
  return {std::string_view(bitmap_).substr(0, get_bitmap_size(member_count)), true};
}

PositionSet PositionSetMerger::build_runs(const Piece& first) {
  runs_.clear();
  uint64_t written_end = 0;
  Range pending;
  const auto write_pending_run = [&] {
    if (pending.end == 0) return;
    ByteWriter(runs_).write(pending.begin - std::exchange(written_end, pending.end),
                            pending.end - pending.begin);
  };
  for (const Piece* piece = &first; piece != nullptr;
       piece = piece->next == kNoPiece ? nullptr : &pieces_[piece->next]) {
    piece->set.visit_runs(piece->member_count, [&](Range run) {
      if (piece->offset + run.begin != pending.end) {
        write_pending_run();
        pending.begin = piece->offset + run.begin;
      }
      pending.end = piece->offset + run.end;
      return true;
    });
  }
  write_pending_run();
  if (runs_.empty()) throw DecodeError("stack without members");
  return {runs_};
}

}  // namespace tgfs
