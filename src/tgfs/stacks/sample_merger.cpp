#include "tgfs/stacks/sample_merger.h"

#include <algorithm>

#include "base/common/communication_frames.h"
#include "base/common/function_ids.h"
#include "base/common/lines.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "tgfs/stacks/range_union.h"

namespace tgfs::stacks {

namespace {

RankSet unite_sets(std::vector<RankSet> sets) {
  if (sets.size() == 1) return std::move(sets.front());
  RangeUnion ranks;
  for (const RankSet& set : sets) ranks.add_set(set.get_values());
  return ranks.take_set();
}

}  // namespace

SampleMerger::SampleMerger(std::string_view cut, bool has_threads, RankNames rank_names)
    : is_communication_cut_(cut == kCommunicationCut),
      has_threads_(has_threads),
      report_{.rank_names = std::move(rank_names)} {
  if (auto pattern = LinePattern::compile(cut); pattern && !cut.empty())
    cut_pattern_.emplace(std::move(*pattern)).ignore_function_ids();
}

std::vector<SampleMerger::Frames> SampleMerger::parse_stacks(const std::string& content) const {
  std::vector<Frames> stacks(1);
  bool is_cut = false;
  for (std::string_view line : split_fields(content, '\n')) {
    if (has_threads_ && line.starts_with("thread ")) {
      if (!stacks.back().empty()) stacks.emplace_back();
      is_cut = false;
    } else if (!is_cut) {
      if (has_threads_) line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ')));
      is_cut = is_communication_cut_ ? is_communication_frame(line)
                                     : cut_pattern_ && cut_pattern_->find_line(line, 0);
      // The line within the last frame depends on the dropped frames, and would split the class.
      stacks.back().push_back(escape_control_characters(is_cut ? line.substr(0, line.rfind(" at ")) : line));
    } else if (line.ends_with(kInferredCallersFrame) && is_communication_cut_) {
      stacks.back().emplace_back(kInferredCallersFrame);
    }
  }
  if (stacks.back().empty()) stacks.back().emplace_back("[no frames]");
  return stacks;
}

void SampleMerger::add_sample(tools::GroupReport result) {
  RangeUnion in_new_state;
  for (const tools::SharedClass& content_class : result.get_shared_classes()) {
    RankSet ranks(content_class.members, content_class.count);
    if (report_.rank_names.has_qualified_names())
      ranks = report_.rank_names.parse_set(std::string(content_class.members.view));
    if (content_class.members.view.empty())
      ranks = RangeSet::from_range(placeholder_count_, placeholder_count_ + content_class.count);
    placeholder_count_ += content_class.count;
    RankSet& earlier_ranks = ranks_by_state_[parse_stacks(content_class.content)];
    if (report_.sample_count > 0) {
      if (earlier_ranks.has_text(content_class.members.view)) continue;
      in_new_state.add_set(ranks.get_values() - earlier_ranks.get_values());
    }
    earlier_ranks =
        earlier_ranks.empty() ? std::move(ranks) : earlier_ranks.get_values() | ranks.get_values();
  }
  const RangeSet ok_ranks = report_.rank_names.parse_set(result.get_members("ok"));
  report_.moved_ranks |= in_new_state.take_set() & report_.sampled_ranks;
  report_.unmoved_ranks =
      (report_.sample_count == 0 ? ok_ranks : report_.unmoved_ranks & ok_ranks) - report_.moved_ranks;
  report_.sampled_ranks |= ok_ranks;

  for (const char* key : {"operation", "filter", "result"}) result.document.erase(key);
  result.long_sets.clear();
  if (report_.sample_count == 0 || result.document.at("status") != "complete")
    report_.accounting = std::move(result);
  ++report_.sample_count;
}

void prune_function_ids(std::vector<StackClass>& classes) {
  const auto list_frames = [](const StackClass& item) {
    return std::vector<std::string_view>(item.frames.begin(), item.frames.end());
  };
  const auto has_id = [](const StackClass& item) {
    return std::ranges::any_of(item.frames,
                               [](const std::string& frame) { return !split_frame(frame).id.empty(); });
  };
  if (std::ranges::none_of(classes, has_id)) return;
  FunctionIdPruner pruner;
  for (const StackClass& item : classes) pruner.add_names(list_frames(item));
  for (const StackClass& item : classes) pruner.add_callers(list_frames(item));
  for (StackClass& item : classes) {
    const std::vector<bool> is_needed = pruner.find_needed_ids(list_frames(item));
    for (size_t index = 0; index < item.frames.size(); ++index) {
      if (!is_needed[index]) item.frames[index] = remove_function_ids(item.frames[index]);
    }
  }
}

Report SampleMerger::take_report() {
  std::map<Frames, std::vector<RankSet>> ranks_by_stack;
  while (!ranks_by_state_.empty()) {
    auto state = ranks_by_state_.extract(ranks_by_state_.begin());
    std::vector<Frames>& stacks = state.key();
    for (Frames& frames : std::span(stacks).subspan(1))
      ranks_by_stack[std::move(frames)].push_back(state.mapped());
    ranks_by_stack[std::move(stacks.front())].push_back(std::move(state.mapped()));
  }
  std::multimap<std::pair<uint64_t, uint64_t>, StackClass> classes_by_size;
  while (!ranks_by_stack.empty()) {
    const auto stack = ranks_by_stack.extract(ranks_by_stack.begin());
    RankSet ranks = unite_sets(std::move(stack.mapped()));
    const std::pair key(ranks.size(), ranks.front());
    classes_by_size.emplace(key, StackClass{std::move(stack.key()), std::move(ranks)});
  }
  for (auto& [key, stack_class] : classes_by_size) report_.classes.push_back(std::move(stack_class));
  return std::move(report_);
}

}  // namespace tgfs::stacks
