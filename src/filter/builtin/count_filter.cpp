// The filter `count`: members, lines and bytes, like wc(1).
#include <algorithm>

#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/reduction.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

uint64_t count_newlines(std::string_view content) {
  // A block's count fits in one byte, so the compiler vectorizes the loop without widening.
  constexpr size_t kBlockBytes = 240;
  uint64_t count = 0;
  for (size_t offset = 0; offset < content.size(); offset += kBlockBytes) {
    uint8_t block_count = 0;
    for (const char byte : content.substr(offset, kBlockBytes)) block_count += byte == '\n' ? 1 : 0;
    count += block_count;
  }
  return count;
}

struct CountReduction {
  struct State {
    uint64_t member_count = 0;
    uint64_t line_count = 0;
    uint64_t byte_count = 0;

    TGFS_FIELDS(member_count, line_count, byte_count)
  };

  bool counts_empty_members = true;

  Status add_member(State& state, MemberId /*member*/, std::string_view content) const {
    if (!content.empty()) {
      merge_state(state, {1, count_newlines(content) + (content.ends_with('\n') ? 0 : 1), content.size()});
    } else if (counts_empty_members) {
      ++state.member_count;
    }
    return {};
  }

  static void merge_state(State& state, State&& other) {
    state.member_count += other.member_count;
    state.line_count += other.line_count;
    state.byte_count += other.byte_count;
  }

  static void render(const State& state, const MemberTable& /*members*/, Format format, Output& output) {
    output.append_record(format, {{"count", fmt::to_string(state.member_count)},
                                  {"line_count", fmt::to_string(state.line_count)},
                                  {"byte_count", fmt::to_string(state.byte_count)}});
  }
};

class CountFilter final : public ReductionFilter<CountReduction> {
 public:
  explicit CountFilter(bool counts_empty_members)
      : ReductionFilter({counts_empty_members}),
        summarize_(std::bind_front(summarize_content, counts_empty_members)) {}

  void append_transforms(TransformChain& chain) const override { chain.transforms.push_back(&summarize_); }

  Result<std::string> map_transformed(NodeId /*node*/, std::span<Result<Bytes>> members,
                                      std::vector<RetainedContent>& /*retained*/) override {
    std::vector<std::string_view> states;
    for (const Result<Bytes>& member : members) {
      if (member) states.push_back(member->view);
    }
    return merge_states(states);
  }

 private:
  // Replaces a content with the state of its member. `selected_count` is 1 while the last line has no
  // newline.
  static void summarize_content(bool counts_empty_members, Result<Bytes>& part, TransformProgress& progress) {
    progress.line_count += count_newlines(part->view);
    progress.byte_count += part->view.size();
    if (!part->view.empty()) progress.selected_count = part->view.ends_with('\n') ? 0 : 1;
    const CountReduction::State state{progress.byte_count > 0 || counts_empty_members ? 1U : 0U,
                                      progress.line_count + progress.selected_count, progress.byte_count};
    part = progress.is_last ? make_bytes(encode_value(state)) : Bytes{};
  }

  Transform summarize_;
};

}  // namespace

std::shared_ptr<Filter> create_count_filter(FilterOptions& options) {
  const Transform grep = create_grep_transform(options);
  return prepend_transform(grep, std::make_shared<CountFilter>(!grep));
}

}  // namespace tgfs
