#include "base/sets/range_set.h"

#include <algorithm>
#include <utility>

namespace tgfs {

RangeSet RangeSet::from_range(uint64_t begin, uint64_t end) {
  RangeSet set;
  set.insert_range(begin, end);
  return set;
}

void RangeSet::insert_range(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  if (ranges_.empty() || begin > ranges_.back().end) {
    ranges_.push_back({begin, end});
    return;
  }
  if (begin >= ranges_.back().begin) {
    ranges_.back().end = std::max(ranges_.back().end, end);
    return;
  }
  auto* first = std::ranges::lower_bound(ranges_, begin, {}, &Range::end);
  auto* last = std::ranges::upper_bound(ranges_, end, {}, &Range::begin);
  if (first == last) {
    ranges_.insert(first, {begin, end});
    return;
  }
  *first = {std::min(begin, first->begin), std::max(end, (last - 1)->end)};
  if (first + 1 != last) ranges_.erase(first + 1, last);
}

void RangeSet::erase_range(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  const auto overlapping = find_overlapping({begin, end});
  if (overlapping.empty()) return;
  // Shortening a range moves no others.
  Range* first = ranges_.begin() + (overlapping.data() - ranges_.data());
  Range* last = first + overlapping.size();
  if (first->begin < begin) {
    const uint64_t previous_end = std::exchange((first++)->end, begin);
    if (previous_end > end) return void(ranges_.insert(first, {end, previous_end}));
  }
  if (first != last && (last - 1)->end > end) (--last)->begin = end;
  if (first != last) ranges_.erase(first, last);
}

std::span<const Range> RangeSet::find_overlapping(Range range) const {
  const auto* first = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
  return {first, std::ranges::lower_bound(first, ranges_.end(), range.end, {}, &Range::begin)};
}

uint64_t RangeSet::size() const {
  uint64_t count = 0;
  for (const Range& range : ranges_) count += range.end - range.begin;
  return count;
}

bool RangeSet::contains(uint64_t value) const { return !find_overlapping({value, value + 1}).empty(); }

bool RangeSet::includes(const RangeSet& other) const { return (other - *this).empty(); }

RangeSet& RangeSet::operator|=(const RangeSet& other) {
  if (other.ranges_.size() > 1) return *this = *this | other;
  if (!other.empty()) insert_range(other.ranges_[0].begin, other.ranges_[0].end);
  return *this;
}

RangeSet& RangeSet::operator-=(const RangeSet& other) {
  if (other.ranges_.size() > 1) return *this = *this - other;
  if (!other.empty()) erase_range(other.ranges_[0].begin, other.ranges_[0].end);
  return *this;
}

RangeSet RangeSet::operator|(const RangeSet& other) const {
  if (empty() || other.empty()) return empty() ? other : *this;
  RangeSet result;
  result.ranges_.resize(ranges_.size() + other.ranges_.size());
  std::ranges::merge(ranges_, other.ranges_, result.ranges_.begin(), {}, &Range::begin, &Range::begin);
  // Joins the ranges in place. Scattered sets would mispredict a branch at every other range.
  Range* last = result.ranges_.data();
  for (const Range range : result.get_ranges().subspan(1)) {
    const bool is_separate = range.begin > last->end;
    const Range joined{is_separate ? range.begin : last->begin, std::max(last->end, range.end)};
    last += static_cast<ptrdiff_t>(is_separate);
    *last = joined;
  }
  result.ranges_.erase(last + 1, result.ranges_.end());
  if (result.ranges_.size() < result.ranges_.capacity() / 2) result.ranges_.shrink_to_fit();
  return result;
}

namespace {

// As find_overlapping, for ascending queries: drops the ranges before `range` with an exponential search.
std::span<const Range> seek_overlapping(std::span<const Range>& ranges, Range range) {
  size_t bound = 1;
  while (bound < ranges.size() && ranges[bound - 1].end <= range.begin) bound *= 2;
  const std::span prefix = ranges.first(std::min(bound, ranges.size()));
  ranges = ranges.subspan(std::ranges::upper_bound(prefix, range.begin, {}, &Range::end) - prefix.begin());
  size_t count = 0;
  while (count < ranges.size() && ranges[count].begin < range.end) ++count;
  return ranges.first(count);
}

}  // namespace

RangeSet RangeSet::operator-(const RangeSet& other) const {
  RangeSet result;
  std::span<const Range> remainder = other.get_ranges();
  for (const Range& range : ranges_) {
    uint64_t begin = range.begin;
    for (const Range& removed : seek_overlapping(remainder, range)) {
      result.insert_range(begin, removed.begin);
      begin = removed.end;
    }
    result.insert_range(begin, range.end);
  }
  return result;
}

RangeSet RangeSet::operator&(const RangeSet& other) const {
  if (other.ranges_.size() < ranges_.size()) return other & *this;
  RangeSet result;
  std::span<const Range> remainder = other.get_ranges();
  for (const Range& range : ranges_) {
    for (const Range& match : seek_overlapping(remainder, range)) {
      result.insert_range(std::max(range.begin, match.begin), std::min(range.end, match.end));
    }
  }
  return result;
}

void RangeSet::encode(ByteWriter& writer) const {
  writer.write_varint(ranges_.size());
  uint64_t previous_end = 0;
  for (const Range& range : ranges_) {
    writer.write(range.begin - previous_end, range.end - range.begin);
    previous_end = range.end;
  }
}

void RangeSet::decode(ByteReader& reader) {
  ranges_.clear();
  uint64_t previous_end = 0;
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint64_t begin = previous_end + reader.read_varint();
    const uint64_t end = begin + reader.read_varint();
    if (begin < previous_end || end <= begin) throw DecodeError("range is empty or overflows");
    insert_range(begin, end);
    previous_end = end;
  }
}

}  // namespace tgfs
