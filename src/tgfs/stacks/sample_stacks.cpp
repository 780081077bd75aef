#include "tgfs/stacks/sample_stacks.h"

#include <absl/strings/escaping.h>

#include <deque>

#include "base/common/lines.h"

namespace tgfs::stacks {
namespace {

uint64_t count_names(std::string_view set) {
  uint64_t count = 0;
  for (const NameRun& run : tools::parse_runs(std::string(set))) count += run.count;
  return count;
}

void visit_thread_tree(const tools::GroupReport& result,
                       const std::function<void(const SampleStack&)>& visit) {
  const nlohmann::json& nodes = result.document.at("result");
  std::vector<size_t> depths;      // By node. A root, which names the role, has 0.
  std::deque<std::string> frames;  // Of the path to the latest node.
  SampleStack stack;
  for (const nlohmann::json& node : nodes) {
    const size_t depth = node.at("parent").is_null() ? 0 : depths.at(node.at("parent")) + 1;
    depths.push_back(depth);
    frames.resize(depth);
    std::string& frame = frames.emplace_back(node.at("frame"));
    if (node.contains("frame_base64")) absl::Base64Unescape(node.value("frame_base64", ""), &frame);
    if (depth == 0)
      stack.role =
          static_cast<ThreadRole>(std::ranges::find(kThreadRoleFrames, frame) - kThreadRoleFrames.begin());
    stack.members = result.get_set(node.at("members"));
    if (stack.members.view.empty()) continue;
    const bool is_leaf =
        depths.size() == nodes.size() || nodes.at(depths.size()).at("parent") != depths.size() - 1;
    stack.member_count = is_leaf ? node.at("count").get<uint64_t>() : count_names(stack.members.view);
    stack.frames.assign(frames.begin() + 1, frames.end());
    visit(stack);
  }
}

}  // namespace

void visit_sample_stacks(const tools::GroupReport& result,
                         const std::function<void(const SampleStack&)>& visit) {
  if (result.document.at("filter") == "threads") return visit_thread_tree(result, visit);
  for (const tools::SharedClass& item : result.get_shared_classes())
    visit({ThreadRole::kMain, split_fields(item.content, '\n'), item.members, item.count});
}

}  // namespace tgfs::stacks
