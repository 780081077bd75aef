#include "filter/builtin/thread_collector.h"

#include <map>

#include "filter/builtin/collected_sets.h"
#include "filter/builtin/merged_stacks.h"
#include "filter/builtin/thread_mapper.h"
#include "filter/builtin/tree_output.h"

namespace tgfs {
namespace {

// The members that have `thread_count` threads with the stack and role of one slot.
struct ThreadClass {
  static constexpr uint32_t kNone = UINT32_MAX;

  uint32_t slot_index = 0;
  uint32_t thread_count = 0;
  uint32_t earlier_class = kNone;  // Of the same slot.
};

struct SlotKey {
  Digest digest;  // From make_thread_key.
  ThreadRole role = ThreadRole::kMain;
  uint32_t latest_class = ThreadClass::kNone;
};

class ThreadCollector final : public Collector {
 public:
  ThreadCollector(const MemberTable& members, uint64_t max_bytes, FunctionIdMode id_mode)
      : members_(members),
        id_mode_(id_mode),
        sets_(members),
        merged_(*this, max_bytes, [this](uint32_t slot_index, std::string_view content, std::string& buffer) {
          buffer.assign(get_role_frame(slot_keys_[slot_index].role)).push_back('\n');
          append_unindented_frames(buffer, content);
          return std::string_view(buffer);
        }) {}

  Status add_state(std::string_view state) override {
    return catch_decode_error([&]() -> Status {
      const Bytes bytes = make_bytes(std::string(state));
      ThreadTable table;
      ByteReader(bytes.view).read(table);
      const uint32_t member_count = count_range_members(table.ranges);
      std::vector<uint32_t> sizes;
      sizes.reserve(table.entries.size());
      for (const ThreadEntry& entry : table.entries)
        sizes.push_back(entry.members.count_positions(member_count));
      const CollectedSets::State& added = sets_.add_state(bytes, table.ranges);
      has_function_ids_ |= table.has_function_ids;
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
    return sets_.count_storage_bytes() + merged_.count_overhead_bytes() + count_slot_bytes() +
           classes_.capacity() * sizeof(ThreadClass);
  }

  void reassign_holders(const RangeSet& excluded_nodes) override {
    for (ContentSlot& slot : slots_) {
      if (slot.state == ContentState::kMissing && excluded_nodes.contains(slot.holder)) slot.holder = kNoNode;
    }
    for (uint32_t index = 0; index < classes_.size(); ++index) {
      ContentSlot& slot = slots_[classes_[index].slot_index];
      for (const CollectedSets::Piece& piece : sets_.get_pieces(index)) {
        if (slot.state != ContentState::kMissing || slot.holder != kNoNode) break;
        piece.visit_indexes([&](Range run) {
          slot.holder = find_holder(run, excluded_nodes);
          return slot.holder == kNoNode;
        });
      }
    }
  }

  RangeSet find_members(ContentState state) override {
    exclude_incomplete_members();
    return state == ContentState::kOmitted ? omitted_members_ : missing_members_;
  }

  Result<Chunks> render(Format format) override {
    Output output;
    render_threads(format, output);
    return output.take_chunks();
  }

  Result<ContentParts> render_within(Format format, MemoryReservation& memory) override {
    return render_to_parts(memory, [&](Output& output) { render_threads(format, output); });
  }

  void run_trial_rendering(Format format, MemoryReservation& memory,
                           const std::atomic<bool>& is_canceled) override {
    merged_.merge_available_contents();
    sets_.finish_states();
    render_as_trial(memory, is_canceled, [&](Output& output) { render_threads(format, output); });
  }

 private:
  void add_entry(const CollectedSets::State& state, const ThreadEntry& entry, uint32_t member_count) {
    const Digest slot_key = make_thread_key(entry.stack.digest, entry.role);
    const uint32_t slot_index = slot_index_.find_or_insert(slot_key, slot_keys_);
    const CollectedSets::Piece piece{&state, entry.members};
    uint64_t first_index = slot_index == slots_.size() ? UINT64_MAX : slots_[slot_index].first_index;
    if (state.lowest_index < first_index) {
      piece.visit_indexes([&](Range run) {
        first_index = std::min(first_index, run.begin);
        return state.indexes.size() > 1 && first_index > state.lowest_index;
      });
    }
    if (slot_index == slots_.size()) {
      slot_keys_.push_back({slot_key, entry.role});
      ContentSlot& slot = slots_.emplace_back(ContentSlot{.digest = entry.stack.digest,
                                                          .size = entry.stack.size,
                                                          .holder = members_.get_node(first_index),
                                                          .is_inline = entry.stack.is_inline});
      if (entry.stack.is_inline) {
        slot.bytes = {{entry.stack.data, entry.stack.size}, state.bytes.owner};
        slot.state = ContentState::kAvailable;
      }
    }
    slots_[slot_index].member_count += member_count;
    slots_[slot_index].first_index = first_index;
    if (entry.role == ThreadRole::kMain) member_count_ += member_count;
    uint32_t& latest_class = slot_keys_[slot_index].latest_class;
    uint32_t class_index = latest_class;
    while (class_index != ThreadClass::kNone && classes_[class_index].thread_count != entry.thread_count)
      class_index = classes_[class_index].earlier_class;
    if (class_index == ThreadClass::kNone) {
      class_index = classes_.size();
      classes_.push_back({slot_index, entry.thread_count, std::exchange(latest_class, class_index)});
    }
    sets_.add_piece(class_index, piece, member_count);
  }

  NodeId find_holder(Range indexes, const RangeSet& excluded_nodes) const {
    while (indexes.begin < indexes.end) {
      const NodeId node = members_.get_node(indexes.begin);
      if (!excluded_nodes.contains(node)) return node;
      indexes.begin = members_.offsets[node + 1];
    }
    return kNoNode;
  }

  // A member is in the result with all its threads, or not at all.
  void exclude_incomplete_members() {
    if (std::exchange(has_excluded_members_, true)) return;
    merged_.apply_limit();
    sets_.finish_states();
    CollectedSets::Union members(sets_);
    for (const ContentState state : {ContentState::kOmitted, ContentState::kMissing}) {
      const auto add_sets = [&]() -> CollectedSets::Union& {
        for (uint32_t index = 0; index < classes_.size(); ++index) {
          if (slots_[classes_[index].slot_index].state == state) members.add_set(index);
        }
        return members;
      };
      (state == ContentState::kOmitted ? omitted_members_ : missing_members_) = add_sets().take_indexes();
      sets_.exclude_members(add_sets());
    }
  }

  uint64_t count_slot_bytes() const {
    constexpr size_t kIndexBytesPerSlot = 16;
    return slots_.size() * (sizeof(ContentSlot) + sizeof(SlotKey) + kIndexBytesPerSlot);
  }

  uint64_t estimate_set_bytes() const {
    constexpr uint64_t kTextBytesPerRun = 8;
    return sets_.get_max_run_count() * kTextBytesPerRun;
  }

  // Whether one of the classes at `indexes` has every member of the result, as most of a hung job's do.
  bool has_all_members(std::span<const uint32_t> indexes) const {
    return std::ranges::any_of(indexes, [this](uint32_t index) {
      return sets_.get_size(index) == member_count_ - sets_.get_excluded_count();
    });
  }

  // Folds the members of the stacks that many have, on several cores. Returns them by the stack's segment,
  // and all members by PrefixTree::kRoot.
  std::map<PrefixTree::SegmentId, FoldedMembers> fold_large_sets(
      std::span<const PrefixTree::SegmentId> stacks) const {
    constexpr uint32_t kMinLargeSetSize = 1024;
    constexpr size_t kMaxTaskCount = 32;
    std::map<PrefixTree::SegmentId, std::vector<uint32_t>> classes_by_stack;
    for (uint32_t index = 0; index < stacks.size(); ++index) {
      if (has_all_members({&index, 1})) {
        classes_by_stack[PrefixTree::kRoot] = {index};
      } else if (sets_.get_size(index) >= kMinLargeSetSize) {
        classes_by_stack[stacks[index]];
      }
    }
    for (uint32_t index = 0; index < stacks.size(); ++index) {
      if (const auto entry = classes_by_stack.find(stacks[index]); entry != classes_by_stack.end())
        entry->second.push_back(index);
    }
    std::map<PrefixTree::SegmentId, FoldedMembers> names;
    std::vector<std::pair<const std::vector<uint32_t>*, FoldedMembers*>> jobs;
    for (const auto& [stack, classes] : classes_by_stack) jobs.emplace_back(&classes, &names[stack]);
    const size_t task_count = std::min(jobs.size(), kMaxTaskCount);
    (task_count > 1 ? run_tasks_ : run_serially)(task_count, [&](size_t task) {
      CollectedSets::Union members(sets_);
      for (size_t index = task; index < jobs.size(); index += task_count) {
        for (const uint32_t class_index : *jobs[index].first) members.add_set(class_index);
        *jobs[index].second = members.take_names();
      }
    });
    return names;
  }

  void render_threads(Format format, Output& output) {
    if (!output.is_trial()) exclude_incomplete_members();
    std::vector<PrefixTree::SegmentId> stacks(classes_.size(), PrefixTree::kRoot);
    for (uint32_t index = 0; index < stacks.size(); ++index) {
      if (sets_.get_size(index) > 0) stacks[index] = merged_.get_stacks()[classes_[index].slot_index];
    }
    if (!output.is_trial()) {
      output.release_bytes(count_slot_bytes());
      slots_ = std::vector<ContentSlot>();
      slot_keys_ = std::vector<SlotKey>();
      slot_index_ = {};
    }

    CollectedSets::Union members(sets_);
    const auto count_members = [&](std::span<const uint32_t> indexes) -> uint64_t {
      if (indexes.size() == 1) return sets_.get_size(indexes.front());
      if (has_all_members(indexes)) return member_count_ - sets_.get_excluded_count();
      for (const uint32_t index : indexes) members.add_set(index);
      return members.take_count();
    };
    const auto count_threads = [&](std::span<const uint32_t> indexes) {
      uint64_t count = 0;
      for (const uint32_t index : indexes)
        count += uint64_t{sets_.get_size(index)} * classes_[index].thread_count;
      return count;
    };
    std::map<PrefixTree::SegmentId, FoldedMembers> large_sets;
    if (format != Format::kFolded) {
      output.claim_bytes(estimate_set_bytes());
      large_sets = fold_large_sets(stacks);
      output.release_bytes(estimate_set_bytes());  // The output counts each set that it takes.
    }
    const auto take_members = [&](std::span<const uint32_t> indexes) {
      if (has_all_members(indexes)) return large_sets.at(PrefixTree::kRoot);
      if (auto entry = large_sets.extract(stacks[indexes.front()])) return std::move(entry.mapped());
      for (const uint32_t index : indexes) members.add_set(index);
      return members.take_names();
    };
    render_tree({merged_.get_tree(), stacks, count_members, count_threads, take_members,
                 has_function_ids_ && id_mode_ == FunctionIdMode::kAmbiguous},
                format, output);
  }

  const MemberTable& members_;
  FunctionIdMode id_mode_;
  ParallelRunner run_tasks_ = run_serially;
  bool has_function_ids_ = false;
  uint64_t member_count_ = 0;
  std::vector<ContentSlot> slots_;  // One for each stack and role.
  std::vector<SlotKey> slot_keys_;
  DigestIndex slot_index_;
  std::vector<ThreadClass> classes_;
  CollectedSets sets_;  // By class.
  MergedStacks merged_;
  bool has_excluded_members_ = false;
  RangeSet omitted_members_;
  RangeSet missing_members_;
};

}  // namespace

std::unique_ptr<Collector> create_thread_collector(const MemberTable& members, uint64_t max_bytes,
                                                   FunctionIdMode id_mode) {
  return std::make_unique<ThreadCollector>(members, max_bytes, id_mode);
}

}  // namespace tgfs
