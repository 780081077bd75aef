// A set of integers, stored as sorted, disjoint, non-adjacent ranges.
#pragma once

// InlinedVector copies its unused inline storage, which GCC reports.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <absl/container/inlined_vector.h>
#pragma GCC diagnostic pop

#include <cstdint>
#include <span>

#include "base/common/codec.h"

namespace tgfs {

// The half-open interval [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const Range&) const = default;
};

class RangeSet {
 public:
  RangeSet() = default;
  static RangeSet from_range(uint64_t begin, uint64_t end);
  static RangeSet from_value(uint64_t value) { return from_range(value, value + 1); }

  // Insertion in ascending order takes constant time.
  void insert_range(uint64_t begin, uint64_t end);
  void insert(uint64_t value) { insert_range(value, value + 1); }
  void reserve_ranges(size_t count) { ranges_.reserve(count); }
  void erase_range(uint64_t begin, uint64_t end);
  void erase(uint64_t value) { erase_range(value, value + 1); }

  bool empty() const { return ranges_.empty(); }
  uint64_t size() const;
  uint64_t front() const { return ranges_.front().begin; }
  bool contains(uint64_t value) const;
  bool includes(const RangeSet& other) const;
  std::span<const Range> get_ranges() const { return {ranges_.data(), ranges_.size()}; }

  template <typename Visitor>
  void for_each(Visitor&& visit) const {
    for (const Range& range : ranges_) {
      for (uint64_t value = range.begin; value < range.end; ++value) visit(value);
    }
  }

  RangeSet& operator|=(const RangeSet& other);
  RangeSet& operator-=(const RangeSet& other);
  RangeSet operator|(const RangeSet& other) const;
  RangeSet operator-(const RangeSet& other) const;
  RangeSet operator&(const RangeSet& other) const;
  bool operator==(const RangeSet&) const = default;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

 private:
  // Returns the ranges that intersect `range`.
  std::span<const Range> find_overlapping(Range range) const;

  absl::InlinedVector<Range, 2> ranges_;
};

}  // namespace tgfs
