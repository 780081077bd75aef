// The state of the filter `threads`: each distinct stack of a thread, with the members that have it. Its size
// follows the distinct stacks, not their combinations in the members.
#pragma once

#include "base/common/thread_roles.h"
#include "filter/builtin/class_state.h"
#include "filter/builtin/digest_index.h"
#include "filter/builtin/position_set.h"

namespace tgfs {

// The members that have exactly `thread_count` threads with one role and one stack. A member is in one entry
// with ThreadRole::kMain.
struct ThreadEntry {
  ClassEntry stack;  // Its frames may be indented.
  ThreadRole role = ThreadRole::kMain;
  uint32_t thread_count = 0;
  PositionSet members;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

// Identifies a stack with its role and, unless that is 0, with a `thread_count`.
inline Digest make_thread_key(const Digest& stack, ThreadRole role, uint32_t thread_count = 0) {
  return {stack.low + (uint64_t{thread_count} << 2 | static_cast<uint8_t>(role)), stack.high};
}

// Points into the state that it was decoded from.
struct ThreadTable {
  NodeRanges ranges;  // Their members have the positions from 0, in this order.
  bool has_function_ids = false;
  std::vector<ThreadEntry> entries;

  TGFS_FIELDS(ranges, has_function_ids, entries)
};

// Throws DecodeError.
uint32_t count_range_members(const NodeRanges& ranges);

class ThreadTableBuilder {
 public:
  // `entry.members` is a set of the `member_count` members from position `offset`, which must not descend.
  void add_entry(const ThreadEntry& entry, uint32_t offset, uint32_t member_count);
  // With `inlines_all`, every stack has its `data`. Throws DecodeError.
  std::string encode_state(const NodeRanges& ranges, bool has_function_ids, bool inlines_all = false);

 private:
  struct KeyedEntry {
    Digest digest;  // From make_thread_key.
    ThreadEntry entry;
  };

  DigestIndex index_;
  absl::InlinedVector<KeyedEntry, 32> entries_;
  PositionSetMerger sets_;
};

Result<std::string> merge_thread_states(std::span<const std::string_view> states);

}  // namespace tgfs
