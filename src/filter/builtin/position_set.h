// The wire form of a subset of a state's members, by their positions among those members: nothing for all of
// them, and else runs or a bitmap, whichever is smaller.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/common/codec.h"
#include "base/sets/range_set.h"

namespace tgfs {

// Points into the state that it was decoded from. Its methods throw DecodeError.
struct PositionSet {
  std::string_view
      data;  // Without `is_bitmap`, the distance from the previous run and the length of each run.
  bool is_bitmap = false;

  bool is_full() const { return data.empty(); }
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

  // Checks that the set fits a state of `member_count` members. Returns its size, which is not 0.
  uint32_t count_positions(uint32_t member_count) const;

  // Calls visit(Range) for each run in ascending order, until that returns false.
  template <typename Visitor>
  void visit_runs(uint32_t member_count, Visitor&& visit) const {
    if (is_full()) {
      visit(Range{0, member_count});
    } else if (is_bitmap) {
      check_bitmap(member_count);
      visit_bitmap_runs(visit);
    } else {
      Range run;
      for (ByteReader reader(data); reader.get_remaining_size() > 0;) {
        std::pair<uint32_t, uint32_t> distance_and_length;
        reader.read(distance_and_length);
        run.begin = run.end + distance_and_length.first;
        run.end = run.begin + distance_and_length.second;
        if (run.end > member_count || run.begin == run.end) throw DecodeError("run of members out of range");
        if (!visit(run)) return;
      }
    }
  }

  // Sets the bits from `offset` of `bitmap`, which has eight bytes of padding.
  void add_to_bitmap(char* bitmap, uint64_t offset, uint32_t member_count) const;

  void check_bitmap(uint32_t member_count) const;
  // Returns up to 64 bits of the bitmap from byte `offset`.
  uint64_t load_word(size_t offset) const {
    uint64_t word = 0;
    if (offset + sizeof word <= data.size()) {
      std::memcpy(&word, data.data() + offset, sizeof word);
    } else {
      for (size_t index = data.size(); index > offset; --index) word = word << 8 | uint8_t(data[index - 1]);
    }
    return word;
  }

 private:
  template <typename Visitor>
  void visit_bitmap_runs(Visitor& visit) const {
    uint64_t previous_bit = 0;
    std::optional<uint64_t> begin;
    // The last word has a clear bit after the last member.
    for (size_t offset = 0; offset <= data.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = load_word(offset);
      for (uint64_t edges = word ^ (word << 1 | previous_bit); edges != 0; edges &= edges - 1) {
        const uint64_t position = offset * 8 + std::countr_zero(edges);
        if (!begin) {
          begin = position;
        } else if (!visit(Range{*std::exchange(begin, std::nullopt), position})) {
          return;
        }
      }
      previous_bit = word >> 63;
    }
  }
};

// Concatenates the sets of several states.
class PositionSetMerger {
 public:
  // Adds `piece`, a set of the `member_count` members from position `offset`, to the set `set_index`. That is
  // at most the number of sets so far. The offsets of one set ascend.
  void add_piece(uint32_t set_index, uint32_t offset, uint32_t member_count, PositionSet piece);
  // The result is valid until the next call. Throws DecodeError.
  PositionSet build_set(uint32_t set_index, uint32_t member_count);

 private:
  static constexpr uint32_t kNoPiece = UINT32_MAX;

  struct Piece {
    PositionSet set;
    uint32_t offset = 0;
    uint32_t member_count = 0;
    uint32_t next = kNoPiece;
  };

  struct PieceList {
    uint32_t first = 0;
    uint32_t last = 0;
    uint64_t byte_count = 0;
  };

  PositionSet build_bitmap(const PieceList& list, uint32_t member_count);
  PositionSet build_runs(const Piece& first);

  absl::InlinedVector<Piece, 64> pieces_;
  absl::InlinedVector<PieceList, 64> lists_;
  std::string bitmap_;
  std::string runs_;
};

}  // namespace tgfs
