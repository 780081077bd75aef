// The filter `tree`: the classes of stacks, rendered as a call-prefix tree.
#include "base/common/function_ids.h"
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/class_collector.h"
#include "filter/builtin/class_state.h"
#include "filter/builtin/merged_stacks.h"
#include "filter/builtin/tree_output.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

class TreeCollector final : public ClassCollector {
 public:
  TreeCollector(const MemberTable& members, FunctionIdMode id_mode, uint64_t max_bytes)
      : ClassCollector(members, id_mode),
        id_mode_(id_mode),
        merged_(*this, max_bytes, [this](uint32_t /*slot_index*/, std::string_view content, std::string&) {
          if (id_mode_ == FunctionIdMode::kNone || !content.starts_with(kFunctionIdHeader)) return content;
          has_function_ids_ = true;
          return content.substr(kFunctionIdHeader.size());
        }) {}

  ContentMerger* get_merger(Format format) override { return format == Format::kFolded ? nullptr : &merged_; }

  RangeSet find_members(ContentState state) override {
    merged_.apply_limit();
    return ClassCollector::find_members(state);
  }

  uint64_t count_overhead_bytes() const override {
    return ClassCollector::count_overhead_bytes() + merged_.count_overhead_bytes();
  }
  uint64_t count_repeated_bytes() override { return merged_.get_stored_bytes(); }

 private:
  void render_classes(Format format, Output& output) override {
    output.is_trial() ? merged_.merge_available_contents() : merged_.apply_limit();
    const std::span<const ContentSlot> slots = get_contents();
    std::vector<FoldedMembers> names = format_members(output, /*with_members=*/format != Format::kFolded);
    const auto count_members = [slots](std::span<const uint32_t> indexes) {
      uint64_t count = 0;
      for (const uint32_t index : indexes) count += slots[index].member_count;
      return count;
    };
    // Two contents are one stack if only one of them has kFunctionIdHeader.
    const auto take_members = [&](std::span<const uint32_t> indexes) {
      FoldedMembers members = std::move(names[indexes.front()]);
      for (const uint32_t index : indexes.subspan(1))
        members = {members.get_prefix(SIZE_MAX) + ',' + names[index].get_prefix(SIZE_MAX)};
      return members;
    };
    render_tree({merged_.get_tree(), merged_.get_stacks(), count_members, nullptr, take_members,
                 has_function_ids_ && id_mode_ == FunctionIdMode::kAmbiguous},
                format, output);
  }

  FunctionIdMode id_mode_;
  bool has_function_ids_ = false;
  MergedStacks merged_;
};

class TreeFilter final : public ClassStateFilter {
 public:
  using ClassStateFilter::ClassStateFilter;

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) override {
    return std::make_unique<TreeCollector>(members, get_id_mode(), max_bytes);
  }

  bool supports_format(Format /*format*/) const override { return true; }
};

// Makes equal frame sequences equal contents. An empty content becomes one empty frame.
void terminate_last_line(Result<Bytes>& member, TransformProgress& progress) {
  progress.byte_count += member->view.size();
  const bool is_terminated = member->view.empty() ? progress.byte_count > 0 : member->view.ends_with('\n');
  if (progress.is_last && !is_terminated) member = make_bytes(std::string(member->view) + '\n');
}

}  // namespace

std::shared_ptr<Filter> create_tree_filter(FilterOptions& options) {
  return prepend_transform(terminate_last_line, std::make_shared<TreeFilter>(get_function_id_mode(options)));
}

}  // namespace tgfs
