#include "filter/builtin/thread_collector.h"

#include <deque>

#include "base/sets/range_union.h"
#include "filter/builtin/merged_stacks.h"
#include "filter/builtin/thread_mapper.h"
#include "filter/builtin/tree_output.h"

namespace tgfs {
namespace {

// A state as it has arrived. Its sets stay encoded until they are rendered.
struct StoredState {
  Bytes bytes;
  std::vector<Range> indexes;  // The table indexes of its members, by position.
  uint32_t member_count = 0;

  // Calls visit(Range) for the table indexes of `set`, until that returns false.
  template <typename Visitor>
  void visit_indexes(const PositionSet& set, Visitor visit) const {
    auto range = indexes.begin();
    uint64_t first_position = 0;  // Of `range`.
    set.visit_runs(member_count, [&](Range run) {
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

  uint32_t find_lowest_index(const PositionSet& set) const {
    uint64_t lowest_index = UINT32_MAX;
    visit_indexes(set, [&](Range run) {
      lowest_index = std::min(lowest_index, run.begin);
      return !is_ascending;
    });
    return static_cast<uint32_t>(lowest_index);
  }

  bool is_ascending = true;  // Of `indexes`.
};

// The members that have `thread_count` threads with the stack and role of one slot.
struct ThreadClass {
  Digest digest;  // From make_thread_key.
  uint32_t slot_index = 0;
  uint32_t thread_count = 0;
  absl::InlinedVector<std::pair<const StoredState*, PositionSet>, 1> pieces;

  RangeSet decode_members() const {
    std::vector<Range> runs;
    auto sorted_pieces = pieces;
    std::ranges::sort(sorted_pieces, {},
                      [](const auto& piece) { return piece.first->indexes.front().begin; });
    for (const auto& [state, set] : sorted_pieces) {
      state->visit_indexes(set, [&runs](Range run) {
        runs.push_back(run);
        return true;
      });
    }
    if (!std::ranges::is_sorted(runs, {}, &Range::begin)) std::ranges::sort(runs, {}, &Range::begin);
    RangeSet members;
    members.reserve_ranges(runs.size());
    for (const Range& run : runs) members.insert_range(run.begin, run.end);
    return members;
  }
};

struct SlotKey {
  Digest digest;  // From make_thread_key.
  ThreadRole role = ThreadRole::kMain;
};

class ThreadCollector final : public Collector {
 public:
  ThreadCollector(const MemberTable& members, uint64_t max_bytes, FunctionIdMode id_mode)
      : members_(members),
        id_mode_(id_mode),
        merged_(*this, max_bytes, [this](uint32_t slot_index, std::string_view content, std::string& buffer) {
          buffer.assign(get_role_frame(slot_keys_[slot_index].role)).push_back('\n');
          append_unindented_frames(buffer, content);
          return std::string_view(buffer);
        }) {}

  Status add_state(std::string_view state) override {
    return catch_decode_error([&]() -> Status {
      StoredState stored{make_bytes(std::string(state))};
      ThreadTable table;
      ByteReader(stored.bytes.view).read(table);
      const RangeSet nodes = collect_nodes(table.ranges);
      if (!(nodes & nodes_).empty()) throw DecodeError("states cover the same node");
      for (const NodeRange& range : table.ranges)
        stored.indexes.push_back(get_checked_indexes(range, members_));
      stored.is_ascending = std::ranges::is_sorted(stored.indexes, {}, &Range::begin);
      stored.member_count = count_range_members(table.ranges);
      std::vector<uint32_t> sizes;
      for (const ThreadEntry& entry : table.entries)
        sizes.push_back(entry.members.count_positions(stored.member_count));

      nodes_ |= nodes;
      has_function_ids_ |= table.has_function_ids;
      state_bytes_ += state.size() + table.entries.size() * sizeof(ThreadClass::pieces);
      const StoredState& added = states_.emplace_back(std::move(stored));
      for (size_t index = 0; index < sizes.size(); ++index)
        add_entry(added, table.entries[index], sizes[index]);
      return {};
    });
  }

  bool try_add_states(std::span<const std::string_view> states) override {
    return states.size() == 1 && add_state(states.front());
  }

  std::span<ContentSlot> get_contents() override { return slots_; }
  ContentMerger* get_merger(Format format) override { return format == Format::kFolded ? nullptr : &merged_; }
  void set_parallel_runner(ParallelRunner run_tasks) override { run_tasks_ = run_tasks; }
  std::optional<uint64_t> count_members() const override { return member_count_; }
  uint64_t count_repeated_bytes() override { return merged_.get_stored_bytes() + estimate_set_bytes(); }

  uint64_t count_overhead_bytes() const override {
    // The two digest indexes; in the rendering, the decoded and the folded members.
    constexpr size_t kOtherBytesPerClass = 128;
    return state_bytes_ + merged_.count_overhead_bytes() +
           slots_.size() * (sizeof(ContentSlot) + sizeof(SlotKey)) +
           classes_.size() * (sizeof(ThreadClass) + kOtherBytesPerClass);
  }

  void reassign_holders(const RangeSet& excluded_nodes) override {
    for (ContentSlot& slot : slots_) {
      if (slot.state == ContentState::kMissing && excluded_nodes.contains(slot.holder)) slot.holder = kNoNode;
    }
    for (const ThreadClass& item : classes_) {
      ContentSlot& slot = slots_[item.slot_index];
      for (const auto& [state, set] : item.pieces) {
        if (slot.state != ContentState::kMissing || slot.holder != kNoNode) break;
        state->visit_indexes(set, [&](Range run) {
          slot.holder = find_holder(run, excluded_nodes);
          return slot.holder == kNoNode;
        });
      }
    }
  }

  // A member is in the result with all its threads, or not at all.
  RangeSet find_members(ContentState state) override {
    merged_.apply_limit();
    const RangeSet omitted = unite_members(ContentState::kOmitted);
    return state == ContentState::kOmitted ? omitted : unite_members(state) - omitted;
  }

  Result<Chunks> render(Format format) override {
    Output output;
    render_threads(format, output);
    return output.take_chunks();
  }

  Result<ContentParts> render_within(Format format, MemoryReservation& memory) override {
    return render_to_parts(memory, [&](Output& output) { render_threads(format, output); });
  }

 private:
  void add_entry(const StoredState& state, const ThreadEntry& entry, uint32_t member_count) {
    const uint32_t first_index = state.find_lowest_index(entry.members);
    const Digest slot_key = make_thread_key(entry.stack.digest, entry.role);
    const uint32_t slot_index = slot_index_.find_or_insert(slot_key, slot_keys_);
    if (slot_index == slots_.size()) {
      slot_keys_.push_back({slot_key, entry.role});
      ContentSlot& slot = slots_.emplace_back(ContentSlot{.digest = entry.stack.digest,
                                                          .size = entry.stack.size,
                                                          .holder = members_.get_node(first_index),
                                                          .first_index = first_index,
                                                          .is_inline = entry.stack.is_inline});
      if (entry.stack.is_inline) {
        slot.bytes = {{entry.stack.data, entry.stack.size}, state.bytes.owner};
        slot.state = ContentState::kAvailable;
      }
    }
    slots_[slot_index].member_count += member_count;
    slots_[slot_index].first_index = std::min<uint32_t>(slots_[slot_index].first_index, first_index);
    if (entry.role == ThreadRole::kMain) member_count_ += member_count;
    const Digest class_key = make_thread_key(entry.stack.digest, entry.role, entry.thread_count);
    const uint32_t class_index = class_index_.find_or_insert(class_key, classes_);
    if (class_index == classes_.size()) classes_.push_back({class_key, slot_index, entry.thread_count});
    classes_[class_index].pieces.emplace_back(&state, entry.members);
    // A byte of a bitmap has up to four runs.
    max_run_count_ += std::min<uint64_t>(member_count, 4 * entry.members.data.size() + state.indexes.size());
  }

  NodeId find_holder(Range indexes, const RangeSet& excluded_nodes) const {
    while (indexes.begin < indexes.end) {
      const NodeId node = members_.get_node(indexes.begin);
      if (!excluded_nodes.contains(node)) return node;
      indexes.begin = members_.offsets[node + 1];
    }
    return kNoNode;
  }

  RangeSet unite_members(ContentState state) const {
    RangeUnion members;
    for (const ThreadClass& item : classes_) {
      if (slots_[item.slot_index].state == state) members.add_set(item.decode_members());
    }
    return members.take_set();
  }

  uint64_t estimate_set_bytes() const { return max_run_count_ * sizeof(Range); }

  // Calls `visit` for each index below `count`, on several cores if the sets are large.
  void run_on_sets(size_t count, const std::function<void(size_t)>& visit) const {
    constexpr uint64_t kMinParallelRunCount = 1 << 14;
    constexpr size_t kMaxTaskCount = 64;
    const size_t task_count = std::min(count, max_run_count_ < kMinParallelRunCount ? 1 : kMaxTaskCount);
    (task_count > 1 ? run_tasks_ : run_serially)(task_count, [&](size_t task) {
      for (size_t index = task; index < count; index += task_count) visit(index);
    });
  }

  void render_threads(Format format, Output& output) {
    const RangeSet absent = find_members(ContentState::kOmitted) | unite_members(ContentState::kMissing);
    output.claim_bytes(estimate_set_bytes());
    std::vector<RangeSet> sets(classes_.size());
    std::vector<uint32_t> sizes(classes_.size());
    std::vector<PrefixTree::SegmentId> stacks(classes_.size());
    run_on_sets(classes_.size(), [&](size_t index) {
      sets[index] = classes_[index].decode_members();
      if (!absent.empty()) sets[index] -= absent;
      sizes[index] = sets[index].size();
      stacks[index] =
          sizes[index] == 0 ? PrefixTree::kRoot : merged_.get_stacks()[classes_[index].slot_index];
    });
    const auto unite_sets = [&](std::span<const uint32_t> indexes) {
      RangeUnion members;
      for (const uint32_t index : indexes) members.add_set(sets[index]);
      return members.take_set();
    };
    const uint64_t present_count = member_count_ - absent.size();
    const auto count_members = [&](std::span<const uint32_t> indexes) {
      uint64_t sum = 0;
      for (const uint32_t index : indexes) {
        if (sizes[index] == present_count) return present_count;
        sum += sizes[index];
      }
      const bool is_main = slot_keys_[classes_[indexes.front()].slot_index].role == ThreadRole::kMain;
      return is_main || indexes.size() == 1 ? sum : count_union(sets, indexes);
    };
    const auto count_threads = [&](std::span<const uint32_t> indexes) {
      uint64_t count = 0;
      for (const uint32_t index : indexes) count += uint64_t{sizes[index]} * classes_[index].thread_count;
      return count;
    };

    // By the first class of each stack.
    std::vector<FoldedMembers> names(classes_.size());
    if (format != Format::kFolded) {
      const std::vector<std::vector<uint32_t>> groups = group_by_stack(stacks);
      run_on_sets(groups.size(), [&](size_t index) {
        const std::vector<uint32_t>& group = groups[index];
        names[group.front()].text = group.size() == 1 ? members_.names.format_names(sets[group.front()])
                                                      : members_.names.format_names(unite_sets(group));
      });
    }
    render_tree({merged_.get_tree(), stacks, count_members, count_threads,
                 [&](std::span<const uint32_t> indexes) { return std::move(names[indexes.front()]); },
                 has_function_ids_ && id_mode_ == FunctionIdMode::kAmbiguous},
                format, output);
    output.release_bytes(estimate_set_bytes());
  }

  // Returns the indexes of the equal elements of `stacks`, in ascending order, except for PrefixTree::kRoot.
  std::vector<std::vector<uint32_t>> group_by_stack(std::span<const PrefixTree::SegmentId> stacks) const {
    std::vector<std::vector<uint32_t>> groups(merged_.get_tree().get_segments().size());
    for (uint32_t index = 0; index < stacks.size(); ++index) {
      if (stacks[index] != PrefixTree::kRoot) groups[stacks[index]].push_back(index);
    }
    std::erase_if(groups, [](const std::vector<uint32_t>& group) { return group.empty(); });
    return groups;
  }

  // Takes time in proportion to the runs of the sets at `indexes`, and to a 64th of their sizes.
  uint64_t count_union(std::span<const RangeSet> sets, std::span<const uint32_t> indexes) {
    union_words_.resize(members_.offsets.back() / 64 + 1);
    uint64_t count = 0;
    for (const bool is_setting : {true, false}) {
      for (const uint32_t index : indexes) {
        for (Range run : sets[index].get_ranges()) {
          for (; run.begin < run.end; run.begin = (run.begin | 63) + 1) {
            uint64_t& word = union_words_[run.begin / 64];
            if (is_setting) {
              word |= UINT64_MAX >> (64 - std::min<uint64_t>(run.end - run.begin, 64)) << run.begin % 64;
            } else if (word != 0) {
              count += std::popcount(std::exchange(word, 0));
            }
          }
        }
      }
    }
    return count;
  }

  const MemberTable& members_;
  FunctionIdMode id_mode_;
  ParallelRunner run_tasks_ = run_serially;
  RangeSet nodes_;
  bool has_function_ids_ = false;
  uint64_t member_count_ = 0;
  uint64_t state_bytes_ = 0;
  uint64_t max_run_count_ = 0;  // Of all classes together.
  std::deque<StoredState> states_;
  std::vector<ContentSlot> slots_;  // One for each stack and role.
  std::vector<SlotKey> slot_keys_;
  DigestIndex slot_index_;
  std::vector<ThreadClass> classes_;
  DigestIndex class_index_;
  MergedStacks merged_;
  std::vector<uint64_t> union_words_;  // All 0 between the calls of `count_union`.
};

}  // namespace

std::unique_ptr<Collector> create_thread_collector(const MemberTable& members, uint64_t max_bytes,
                                                   FunctionIdMode id_mode) {
  return std::make_unique<ThreadCollector>(members, max_bytes, id_mode);
}

}  // namespace tgfs
