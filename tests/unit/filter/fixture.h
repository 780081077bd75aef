// Runs filters on literal contents.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "base/selectors/path.h"
#include "filter/plugin/plugin_directory.h"
#include "tgfs/check_filter/local_read.h"

namespace tgfs {

// The contents of each node's members.
using Contents = std::vector<std::vector<std::string>>;

// `options` is a filter's name and options as in a selector: "top:k=2".
inline Result<std::shared_ptr<Filter>> create_filter(const std::string& options) {
  return FilterFactory(create_plugin_directory(PLUGIN_DIRECTORY))
      .get_checked_filter(parse_path("@all:filter=" + options).value().options.filter);
}

// The content "exited" stands for a member whose read failed.
inline Result<LocalRead> map_contents(Filter& filter, const Contents& contents) {
  std::vector<NodeContents> nodes;
  for (const auto& texts : contents) {
    NodeContents& members = nodes.emplace_back();
    for (const std::string& text : texts) {
      members.emplace_back(make_bytes(text));
      if (text == "exited") members.back() = make_error(ESRCH, "process exited");
    }
  }
  return LocalRead::map_nodes(filter, std::move(nodes));
}

inline std::string describe_error(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), error.message);
}

// Returns the result for `members`, placed two on a node, or the description of the error.
inline std::string render_members(const std::string& options, const std::vector<std::string>& members,
                                  Format format = Format::kJson) {
  Contents contents((members.size() + 1) / 2);
  for (size_t index = 0; index < members.size(); ++index) contents[index / 2].push_back(members[index]);
  const auto filter = create_filter(options);
  if (!filter) return describe_error(filter.error());
  const auto text = map_contents(**filter, contents).and_then([&](const LocalRead& read) {
    return read.render_states(read.get_node_states(), format);
  });
  return text ? *text : describe_error(text.error());
}

}  // namespace tgfs
