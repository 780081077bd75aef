#include "filter/builtin/collected_sets.h"

#include <numeric>

#include "filter/builtin/partition.h"

namespace tgfs {

void CollectedSets::Piece::visit_indexes(const std::function<bool(Range)>& visit) const {
  auto range = state->indexes.begin();
  uint64_t first_position = 0;  // Of `range`.
  set.visit_runs(state->member_count, [&](Range run) {
    while (run.begin < run.end) {
      const uint64_t end_position = first_position + range->end - range->begin;
      if (run.begin >= end_position) {
        first_position = end_position;
        ++range;
        continue;
      }
      const uint64_t end = std::min(run.end, end_position);
      const uint64_t shift = range->begin - first_position;
      if (!visit(Range{std::exchange(run.begin, end) + shift, end + shift})) return false;
    }
    return true;
  });
}

const CollectedSets::State& CollectedSets::add_state(Bytes bytes, const NodeRanges& ranges) {
  const RangeSet nodes = collect_nodes(ranges);
  if (!(nodes & nodes_).empty()) throw DecodeError("states cover the same node");
  State state{.bytes = std::move(bytes), .first_position = position_count_};
  state.indexes.reserve(ranges.size());
  for (const NodeRange& range : ranges) {
    const Range indexes = state.indexes.emplace_back(get_checked_indexes(range, members_));
    state.lowest_index = std::min<uint64_t>(state.lowest_index, indexes.begin);
    state.member_count += range.member_count;
  }
  nodes_ |= nodes;
  position_count_ += state.member_count;
  state_bytes_ += state.bytes.view.size() + ranges.size() * sizeof(Range);
  return states_.emplace_back(std::move(state));
}

void CollectedSets::add_piece(uint32_t set_index, Piece piece, uint32_t size) {
  if (set_index == sets_.size()) {
    sets_.emplace_back();
  } else {
    state_bytes_ += 2 * sizeof(Piece);
  }
  sets_[set_index].pieces.push_back(piece);
  sets_[set_index].size += size;
  // A byte of a bitmap has up to four runs.
  max_run_count_ += std::min<uint64_t>(size, 4 * piece.set.data.size() + 1);
}

void CollectedSets::finish_states() {
  if (!excluded_words_.empty() && indexes_.size() == position_count_) return;
  excluded_words_.resize(position_count_ / 64 + 2);  // With the padding of PositionSet::add_to_bitmap.
  indexes_.resize(position_count_);
  auto next = indexes_.begin();
  for (const State& state : states_) {
    for (const Range& range : state.indexes) {
      const auto first = std::exchange(next, next + static_cast<ptrdiff_t>(range.end - range.begin));
      std::iota(first, next, range.begin);
    }
  }
}

uint64_t CollectedSets::count_storage_bytes() const {
  return state_bytes_ + sets_.capacity() * sizeof(Set) + position_count_ * sizeof(uint32_t);
}

CollectedSets::Union::Union(const CollectedSets& sets) : sets_(sets), words_(sets.excluded_words_.size()) {}

void CollectedSets::Union::add_set(uint32_t set_index) {
  set_indexes_.push_back(set_index);
  max_count_ += sets_.get_size(set_index);
  for (const auto& [state, set] : sets_.get_pieces(set_index))
    set.add_to_bitmap(reinterpret_cast<char*>(words_.data()), state->first_position, state->member_count);
}

// Takes time in proportion to the pieces, not to all positions.
void CollectedSets::Union::take_words(const auto& visit) {
  for (const uint32_t set_index : set_indexes_) {
    for (const Piece& piece : sets_.get_pieces(set_index)) {
      const uint64_t offset = piece.state->first_position;
      (piece.set.is_bitmap ? PositionSet() : piece.set).visit_runs(piece.state->member_count, [&](Range run) {
        for (size_t index = (offset + run.begin) / 64; index * 64 < offset + run.end; ++index) {
          if (const uint64_t word = std::exchange(words_[index], 0) & ~sets_.excluded_words_[index];
              word != 0)
            visit(index, word);
        }
        return true;
      });
    }
  }
  set_indexes_.clear();
  max_count_ = 0;
}

void CollectedSets::Union::take_each_index(const auto& visit) {
  take_words([&, indexes = sets_.indexes_.data()](size_t index, uint64_t word) {
    for (; word != 0; word &= word - 1) visit(indexes[index * 64 + std::countr_zero(word)]);
  });
}

uint32_t CollectedSets::Union::take_count() {
  uint32_t count = 0;
  take_words([&count](size_t /*index*/, uint64_t word) { count += std::popcount(word); });
  return count;
}

RangeSet CollectedSets::Union::take_indexes() {
  absl::InlinedVector<uint32_t, 16> indexes;
  take_each_index([&indexes](uint32_t index) { indexes.push_back(index); });
  std::ranges::sort(indexes);
  RangeSet set;
  for (const uint32_t index : indexes) set.insert(index);
  return set;
}

FoldedMembers CollectedSets::Union::take_names() {
  // Sorting and folding one member takes about as long as a pass over the labels of this many.
  constexpr uint64_t kLabelsPerSortedMember = 32;
  const NameTable& names = sets_.members_.names;
  if (max_count_ * kLabelsPerSortedMember < names.size()) return {names.format_names(take_indexes())};
  std::vector<uint8_t> labels(names.size(), 1);
  take_each_index([data = labels.data()](uint32_t index) { data[index] = 0; });
  return std::move(fold_label_array<uint8_t>(names, labels, 1, run_serially).front());
}

void CollectedSets::exclude_members(Union& members) {
  members.take_words([this](size_t index, uint64_t word) {
    excluded_words_[index] |= word;
    excluded_count_ += std::popcount(word);
  });
  for (uint32_t index = 0; excluded_count_ > 0 && index < sets_.size(); ++index) {
    members.add_set(index);
    sets_[index].size = members.take_count();
  }
}

}  // namespace tgfs
