#include "tgfs/stacks/sample_merger.h"

#include <algorithm>

#include "base/common/communication_frames.h"
#include "base/common/function_ids.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "base/sets/range_union.h"
#include "tgfs/stacks/sample_stacks.h"

namespace tgfs::stacks {

namespace {

void add_ranks(RankSet& ranks, RankSet added) {
  if (ranks.empty()) {
    ranks = std::move(added);
  } else if (!ranks.has_text_of(added)) {
    ranks = ranks.get_values() | added.get_values();
  }
}

RankSet unite_sets(std::vector<RankSet> sets) {
  if (sets.size() == 1) return std::move(sets.front());
  RangeUnion ranks;
  for (const RankSet& set : sets) ranks.add_set(set.get_values());
  return ranks.take_set();
}

}  // namespace

SampleMerger::SampleMerger(std::string_view cut, RankNames rank_names)
    : is_communication_cut_(cut == kCommunicationCut), report_{.rank_names = std::move(rank_names)} {
  if (auto pattern = LinePattern::compile(cut); pattern && !cut.empty())
    cut_pattern_.emplace(std::move(*pattern)).ignore_function_ids();
}

SampleMerger::Frames SampleMerger::format_frames(std::span<const std::string_view> lines) const {
  Frames frames;
  bool is_cut = false;
  for (const std::string_view line : lines) {
    if (!is_cut) {
      is_cut = is_communication_cut_ ? is_communication_frame(line)
                                     : cut_pattern_ && cut_pattern_->find_line(line, 0);
      // The line within the last frame depends on the dropped frames, and would split the class.
      frames.push_back(escape_control_characters(is_cut ? line.substr(0, line.rfind(" at ")) : line));
    } else if (line.ends_with(kInferredCallersFrame) && is_communication_cut_) {
      frames.emplace_back(kInferredCallersFrame);
    }
  }
  if (frames.empty()) frames.emplace_back("[no frames]");
  return frames;
}

SampleMerger::RanksByStack SampleMerger::collect_stacks(const tools::GroupReport& result) {
  RanksByStack sample;
  visit_sample_stacks(result, [&](const SampleStack& stack) {
    RankSet ranks(stack.members, stack.member_count);
    if (report_.rank_names.has_qualified_names())
      ranks = report_.rank_names.parse_set(std::string(stack.members.view));
    if (stack.members.view.empty())
      ranks = RangeSet::from_range(placeholder_count_, placeholder_count_ + stack.member_count);
    placeholder_count_ += stack.member_count;
    add_ranks(sample[{stack.role, format_frames(stack.frames)}], std::move(ranks));
  });
  return sample;
}

// A rank that has not moved is in exactly the stacks that it was in before.
RangeSet SampleMerger::find_changed_ranks(const RanksByStack& sample, const RangeSet& ok_ranks) const {
  RangeUnion changed_ranks;
  const auto add_differences = [&](const RanksByStack& left, const RanksByStack& right) {
    for (const auto& [key, ranks] : left) {
      if (key.first == ThreadRole::kOfChild) continue;
      const auto other = right.find(key);
      if (other == right.end()) {
        changed_ranks.add_set(ranks.get_values());
      } else if (!ranks.has_text_of(other->second)) {
        changed_ranks.add_set(ranks.get_values() - other->second.get_values());
      }
    }
  };
  add_differences(sample, ranks_by_stack_);
  // With one thread, a rank leaves a stack only by entering another.
  const auto is_other_thread = [](const auto& entry) { return entry.first.first == ThreadRole::kOther; };
  if (std::ranges::any_of(ranks_by_stack_, is_other_thread)) add_differences(ranks_by_stack_, sample);
  return changed_ranks.take_set() & ok_ranks & report_.sampled_ranks;
}

void SampleMerger::add_sample(tools::GroupReport result) {
  RanksByStack sample = collect_stacks(result);
  const RangeSet ok_ranks = report_.rank_names.parse_set(result.get_members("ok"));
  if (report_.sample_count > 0) report_.moved_ranks |= find_changed_ranks(sample, ok_ranks);
  // Threads of several roles may have one stack, and a rank counts once in a sample.
  std::map<Frames, std::vector<RankSet>> sampled_sets;
  for (const auto& [key, ranks] : sample) {
    if (has_weights_ && key.first != ThreadRole::kOfChild) sampled_sets[key.second].push_back(ranks);
  }
  for (auto& [frames, sets] : sampled_sets) weights_[frames] += unite_sets(std::move(sets)).size();
  ranks_by_stack_.merge(sample);
  for (auto& [key, ranks] : sample) add_ranks(ranks_by_stack_.at(key), std::move(ranks));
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
    if (has_id(item))
      item.digest = fmt::format("{:016x}", compute_digest(fmt::to_string(fmt::join(item.frames, "\n"))).low);
    const std::vector<bool> is_needed = pruner.find_needed_ids(list_frames(item));
    for (size_t index = 0; index < item.frames.size(); ++index) {
      if (!is_needed[index]) item.frames[index] = remove_function_ids(item.frames[index]);
    }
  }
}

// Each rank's children are below one stack, which is that of the smallest class of several samples.
std::map<SampleMerger::Frames, std::vector<RankSet>> SampleMerger::nest_child_stacks() const {
  const auto first_child = ranks_by_stack_.lower_bound({ThreadRole::kOfChild, {}});
  if (first_child == ranks_by_stack_.end()) return {};
  std::multimap<uint64_t, const RanksByStack::value_type*> parents_by_size;
  for (const auto& entry : ranks_by_stack_) {
    if (entry.first.first == ThreadRole::kMain) parents_by_size.emplace(entry.second.size(), &entry);
  }
  std::map<Frames, std::vector<RankSet>> nested;
  RangeSet assigned_ranks;
  for (const auto& [size, parent] : parents_by_size) {
    RankSet parent_ranks = parent->second;
    if (report_.sample_count > 1) {
      parent_ranks = parent_ranks.get_values() - assigned_ranks;
      assigned_ranks |= parent_ranks.get_values();
    }
    for (auto child = first_child; child != ranks_by_stack_.end(); ++child) {
      const auto& [key, child_ranks] = *child;
      RankSet ranks = child_ranks.size() == report_.sampled_ranks.size()
                          ? parent_ranks
                          : parent_ranks.get_values() & child_ranks.get_values();
      if (ranks.empty()) continue;
      Frames frames = parent->first.second;
      frames.emplace_back(get_role_frame(ThreadRole::kOfChild));
      frames.insert(frames.end(), key.second.begin(), key.second.end());
      nested[std::move(frames)].push_back(std::move(ranks));
    }
  }
  return nested;
}

Report SampleMerger::take_report() {
  std::map<Frames, std::vector<RankSet>> ranks_by_stack = nest_child_stacks();
  while (!ranks_by_stack_.empty()) {
    auto stack = ranks_by_stack_.extract(ranks_by_stack_.begin());
    if (stack.key().first != ThreadRole::kOfChild)
      ranks_by_stack[std::move(stack.key().second)].push_back(std::move(stack.mapped()));
  }
  std::multimap<std::pair<uint64_t, uint64_t>, StackClass> classes_by_size;
  while (!ranks_by_stack.empty()) {
    const auto stack = ranks_by_stack.extract(ranks_by_stack.begin());
    RankSet ranks = unite_sets(std::move(stack.mapped()));
    const std::pair key(ranks.size(), ranks.front());
    const uint64_t weight = has_weights_ ? weights_[stack.key()] : 0;
    classes_by_size.emplace(key, StackClass{std::move(stack.key()), std::move(ranks), std::nullopt, weight});
  }
  for (auto& [key, stack_class] : classes_by_size) report_.classes.push_back(std::move(stack_class));
  return std::move(report_);
}

}  // namespace tgfs::stacks
