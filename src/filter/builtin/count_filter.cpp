// The filter `count`: members, lines and bytes, like wc(1).
#include <algorithm>

#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/reduction.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

uint64_t count_lines(std::string_view content) {
  // A block's count fits in one byte, so the compiler vectorizes the loop without widening.
  constexpr size_t kBlockBytes = 240;
  uint64_t count = content.ends_with('\n') ? 0 : 1;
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
      merge_state(state, {1, count_lines(content), content.size()});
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

}  // namespace

std::shared_ptr<Filter> create_count_filter(FilterOptions& options) {
  const Transform grep = create_grep_transform(options);
  return prepend_transform(grep, std::make_shared<ReductionFilter<CountReduction>>(CountReduction{!grep}));
}

}  // namespace tgfs
