// The front end's sets of members that can overlap. They stay in the form in which the states have them, and
// are united a word at a time. The members of all states have consecutive positions, in the order of arrival.
#pragma once

#include <deque>

#include "filter/builtin/label_codec.h"
#include "filter/builtin/position_set.h"
#include "filter/output.h"

namespace tgfs {

class CollectedSets {
 public:
  struct State {
    Bytes bytes;
    std::vector<Range> indexes;  // The table indexes of its members, by position.
    uint32_t lowest_index = UINT32_MAX;
    uint32_t first_position = 0;
    uint32_t member_count = 0;
  };

  // A part of a set, which points into `state`.
  struct Piece {
    const State* state = nullptr;
    PositionSet set;

    // Calls `visit` for its table indexes, until that returns false.
    void visit_indexes(const std::function<bool(Range)>& visit) const;
  };

  // A union of sets, for one thread. Each `take_` method empties it, and leaves out the excluded members.
  class Union {
   public:
    // Follows `finish_states`.
    explicit Union(const CollectedSets& sets);

    void add_set(uint32_t set_index);
    uint32_t take_count();
    RangeSet take_indexes();
    FoldedMembers take_names();

   private:
    friend class CollectedSets;

    // Calls visit(index, word) for each word of positions that is not 0, in any order.
    void take_words(const auto& visit);
    void take_each_index(const auto& visit);

    const CollectedSets& sets_;
    std::vector<uint64_t> words_;
    std::vector<uint32_t> set_indexes_;
    uint64_t max_count_ = 0;
  };

  // `members` outlives this object.
  explicit CollectedSets(const MemberTable& members) : members_(members) {}

  // Throws DecodeError, without any effect, if `ranges` do not match the table or cover an earlier node.
  const State& add_state(Bytes bytes, const NodeRanges& ranges);
  // `piece` has `size` members. `set_index` is at most the number of sets so far.
  void add_piece(uint32_t set_index, Piece piece, uint32_t size);
  // Follows the pieces so far. No state may follow `exclude_members`.
  void finish_states();
  // Leaves the members of `members`, which it empties, out of every later result.
  void exclude_members(Union& members);

  std::span<const Piece> get_pieces(uint32_t set_index) const { return sets_[set_index].pieces; }
  // Without the excluded members.
  uint32_t get_size(uint32_t set_index) const { return sets_[set_index].size; }
  uint32_t get_excluded_count() const { return excluded_count_; }
  // An upper bound of the runs of all sets together.
  uint64_t get_max_run_count() const { return max_run_count_; }
  uint64_t count_storage_bytes() const;

 private:
  struct Set {
    absl::InlinedVector<Piece, 1> pieces;
    uint32_t size = 0;
  };

  const MemberTable& members_;
  RangeSet nodes_;
  std::deque<State> states_;
  std::vector<Set> sets_;
  uint32_t position_count_ = 0;
  std::vector<uint32_t> indexes_;  // The table index of each position.
  std::vector<uint64_t> excluded_words_;
  uint32_t excluded_count_ = 0;
  uint64_t max_run_count_ = 0;
  uint64_t state_bytes_ = 0;
};

}  // namespace tgfs
