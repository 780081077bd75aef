// The filter `threads`: the call-prefix tree of all threads of the members, and optionally of their children.
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/thread_collector.h"
#include "filter/builtin/thread_mapper.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

class ThreadsFilter final : public Filter {
 public:
  explicit ThreadsFilter(FilterOptions& options)
      : cut_(create_cut_transform(options, /*may_read_stacks=*/true)),
        id_mode_(get_function_id_mode(options)),
        reads_children_(options.get_flag("children")) {}

  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& retained) override {
    return map_with_children(node, members, {}, retained, /*may_use_cache=*/true);
  }

  Result<std::string> map_transformed(NodeId node, std::span<Result<Bytes>> members,
                                      std::vector<RetainedContent>& retained) override {
    return map_with_children(node, members, {}, retained, /*may_use_cache=*/false);
  }

  Result<std::string> map_with_children(NodeId node, std::span<Result<Bytes>> members,
                                        std::span<const ChildContent> children,
                                        std::vector<RetainedContent>& retained, bool may_use_cache) override {
    ThreadCutter own_cutter(cut_, /*may_use_cache=*/false);
    return map_threads(node, members, children, may_use_cache ? cutter_ : own_cutter, needs_function_ids(),
                       retained);
  }

  // The cut applies to each thread, so it is no transform of a whole content.
  void append_transforms(TransformChain& chain) const override {
    chain.max_steps_per_byte += get_max_steps_per_byte(cut_);
  }

  Result<std::string> merge_states(std::span<const std::string_view> states) override {
    return merge_thread_states(states);
  }

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) override {
    return create_thread_collector(members, max_bytes, id_mode_);
  }

  bool reads_children() const override { return reads_children_; }
  bool supports_format(Format /*format*/) const override { return true; }
  bool needs_function_ids() const override { return id_mode_ != FunctionIdMode::kNone; }

 private:
  Transform cut_;
  FunctionIdMode id_mode_;
  bool reads_children_;
  ThreadCutter cutter_{cut_, /*may_use_cache=*/true};
};

}  // namespace

std::shared_ptr<Filter> create_threads_filter(FilterOptions& options) {
  return std::make_shared<ThreadsFilter>(options);
}

}  // namespace tgfs
