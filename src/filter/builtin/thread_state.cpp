#include "filter/builtin/thread_state.h"

namespace tgfs {

void ThreadEntry::encode(ByteWriter& writer) const {
  writer.write(stack, uint64_t{thread_count} << 2 | static_cast<uint8_t>(role), members);
}

void ThreadEntry::decode(ByteReader& reader) {
  uint32_t count_and_role = 0;
  reader.read(stack, count_and_role, members);
  thread_count = count_and_role >> 2;
  role = static_cast<ThreadRole>(count_and_role & 3);
  if (thread_count == 0 || role > ThreadRole::kOfChild)
    throw DecodeError("thread count or role out of range");
}

uint32_t count_range_members(const NodeRanges& ranges) {
  uint64_t member_count = 0;
  for (const NodeRange& range : ranges) member_count += range.member_count;
  if (member_count > INT32_MAX) throw DecodeError("member count out of range");
  return static_cast<uint32_t>(member_count);
}

void ThreadTableBuilder::add_entry(const ThreadEntry& entry, uint32_t offset, uint32_t member_count) {
  const Digest key = make_thread_key(entry.stack.digest, entry.role, entry.thread_count);
  const uint32_t index = index_.find_or_insert(key, entries_);
  if (index == entries_.size()) entries_.push_back({key, entry});
  sets_.add_piece(index, offset, member_count, entry.members);
}

std::string ThreadTableBuilder::encode_state(const NodeRanges& ranges, bool has_function_ids,
                                             bool inlines_all) {
  constexpr size_t kTypicalEntryBytes = 24;
  const uint32_t member_count = count_range_members(ranges);
  std::string state;
  state.reserve((entries_.size() + 1) * kTypicalEntryBytes);
  ByteWriter writer(state);
  writer.write(ranges, has_function_ids, entries_.size());
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    ThreadEntry& entry = entries_[index].entry;
    entry.stack.is_inline |= inlines_all;
    entry.members = sets_.build_set(index, member_count);
    writer.write(entry);
  }
  return state;
}

Result<std::string> merge_thread_states(std::span<const std::string_view> states) {
  return catch_decode_error([states]() -> Result<std::string> {
    ThreadTableBuilder builder;
    NodeRanges ranges;
    bool has_function_ids = false;
    uint64_t offset = 0;
    ThreadTable input;
    for (const std::string_view state : states) {
      ByteReader(state).read(input);
      const uint32_t member_count = count_range_members(input.ranges);
      if (offset + member_count > INT32_MAX || (member_count == 0 && !input.entries.empty()))
        throw DecodeError("member count out of range");
      for (const ThreadEntry& entry : input.entries) builder.add_entry(entry, offset, member_count);
      for (const NodeRange& range : input.ranges) append_node_range(ranges, range);
      has_function_ids |= input.has_function_ids;
      offset += member_count;
    }
    return builder.encode_state(ranges, has_function_ids);
  });
}

}  // namespace tgfs
