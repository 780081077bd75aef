// The messages between a daemon and the child process that runs a plug-in for it. Each request gets one
// reply.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/common/codec.h"
#include "base/common/file_types.h"
#include "base/selectors/options.h"
#include "base/sets/member_table.h"

namespace tgfs {

// The plug-in process ends with SIGALRM if one request takes longer.
inline constexpr std::chrono::seconds kPluginTimeout{1};
inline constexpr size_t kMaxPluginResultBytes = size_t{16} << 20;

struct PluginCheckRequest {};

struct PluginMapRequest {
  NodeId node = 0;
  std::vector<std::string_view> contents;  // Distinct.
  std::vector<uint32_t> labels;            // For each member, 1 + the index of its content, or kNoLabel.

  TGFS_FIELDS(node, contents, labels)
};

struct PluginMergeRequest {
  std::vector<std::string_view> states;

  TGFS_FIELDS(states)
};

struct PluginRenderRequest {
  std::string_view state;
  Format format = Format::kText;

  TGFS_FIELDS(state, format)
};

struct PluginRequest {
  using Body = std::variant<PluginCheckRequest, PluginMapRequest, PluginMergeRequest, PluginRenderRequest>;

  FilterSpec spec;
  Body body;

  TGFS_FIELDS(spec, body)
};

// Members whose folded names belong at `offset` in a rendered result.
struct PluginMemberList {
  uint64_t offset = 0;
  std::vector<MemberId> members;

  TGFS_FIELDS(offset, members)
};

struct PluginBuild {
  uint64_t digest = 0;  // Of the file, or 0 if it is unreadable.
  uint16_t machine = 0;

  auto operator<=>(const PluginBuild&) const = default;

  TGFS_FIELDS(digest, machine)
};

struct PluginReply {
  std::optional<Error> error;  // Of the whole request.
  std::string output;          // A state or a rendered result.
  std::vector<std::pair<uint32_t, Error>> member_errors;
  std::vector<PluginMemberList> member_lists;
  FileVersion version;  // Of the file that the process has loaded.
  PluginBuild build;

  TGFS_FIELDS(error, output, member_errors, member_lists, version, build)
};

}  // namespace tgfs
