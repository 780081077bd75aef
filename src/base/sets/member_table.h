// The front end's table of a group's members: which node has each, and its name.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/common/codec.h"
#include "base/sets/name_table.h"

namespace tgfs {

// A daemon's index in the session's roster.
using NodeId = uint32_t;
inline constexpr NodeId kNoNode = UINT32_MAX;

// Identifies a member below the front end: its node, and its index among that node's members.
struct MemberId {
  NodeId node = 0;
  uint32_t index = 0;

  auto operator<=>(const MemberId&) const = default;  // NOLINT(modernize-use-nullptr)
  TGFS_FIELDS(node, index)
};

inline uint64_t pack_member_id(MemberId member) { return uint64_t{member.node} << 32 | member.index; }
inline MemberId unpack_member_id(uint64_t packed) {
  return {static_cast<NodeId>(packed >> 32), static_cast<uint32_t>(packed)};
}

// Members are indexed in MemberId order: node `n` has the indexes from offsets[n] to before offsets[n + 1].
struct MemberTable {
  std::vector<uint32_t> offsets{0};
  NameTable names{};

  // Returns the indexes of the members of `nodes`. A node beyond the table has none.
  Range get_indexes(Range nodes) const {
    const uint64_t node_count = offsets.size() - 1;
    return {offsets[std::min(nodes.begin, node_count)], offsets[std::min(nodes.end, node_count)]};
  }
  bool contains(MemberId member) const {
    return member.node < offsets.size() - 1 && member.index < offsets[member.node + 1] - offsets[member.node];
  }
  uint32_t get_index(MemberId member) const { return offsets[member.node] + member.index; }
  NodeId get_node(uint64_t index) const {
    return static_cast<NodeId>(std::ranges::upper_bound(offsets, index) - offsets.begin() - 1);
  }
};

}  // namespace tgfs
