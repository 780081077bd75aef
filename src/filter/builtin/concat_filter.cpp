// The filter `concat`: every member's content, in name order. Equal contents still cross a link only once.
#include <algorithm>
#include <cstring>

#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/class_collector.h"
#include "filter/builtin/class_state.h"
#include "filter/output.h"

namespace tgfs {
namespace {

constexpr uint64_t kMemberHeaderBytes = 32;

struct MemberContent {
  std::string name;
  std::string_view content;
};

class ConcatCollector final : public ClassCollector {
 public:
  ConcatCollector(const MemberTable& members, uint64_t max_bytes)
      : ClassCollector(members), max_bytes_(max_bytes) {}

  RangeSet find_members(ContentState state) override {
    RangeSet omitted;
    if (state == ContentState::kOmitted) {
      apply_size_limit(
          [&](std::string_view, Range, Range excess) { omitted.insert_range(excess.begin, excess.end); });
    }
    return omitted | ClassCollector::find_members(state);
  }

  uint64_t count_repeated_bytes() override {
    uint64_t byte_count = 0;
    for (const ContentSlot& slot : get_contents()) {
      byte_count += (slot.member_count - 1) * (slot.size + kMemberHeaderBytes);
    }
    return byte_count;
  }

  void render_classes(Format format, Output& output) override {
    if (format == Format::kJson) {
      output.append_json_array(list_members(), [&](const MemberContent& member) {
        output.append(R"({"member": )");
        output.append_json_string(member.name);
        output.append(", ");
        output.append_json_content(member.content);
        output.append("}");
      });
    } else {
      for (const MemberContent& member : list_members()) {
        output.append("member ");
        output.append_escaped(member.name);
        output.append("\n");
        output.append_indented_lines(member.content);
      }
    }
  }

 private:
  // Calls visit(content, included indexes, omitted indexes) for each run of members with an available
  // content. Each member's copy counts toward `max_bytes`.
  template <typename Visitor>
  void apply_size_limit(Visitor visit) {
    uint64_t remaining_bytes = max_bytes_;
    get_partition().for_each_run([&](const Partition::Run& run) {
      const ContentSlot& slot = get_contents()[run.label - 1];
      if (slot.state != ContentState::kAvailable) return;
      const uint64_t count =
          slot.size == 0 ? run.count : std::min<uint64_t>(run.count, remaining_bytes / slot.size);
      remaining_bytes -= count * slot.size;
      visit(slot.bytes.view, Range{run.begin, run.begin + count},
            Range{run.begin + count, run.begin + run.count});
    });
  }

  std::vector<MemberContent> list_members() {
    std::vector<MemberContent> members;
    apply_size_limit([&](std::string_view content, Range included, Range) {
      for (uint64_t index = included.begin; index < included.end; ++index) {
        members.push_back({get_members().names.get_name(static_cast<uint32_t>(index)), content});
      }
    });
    const auto is_before = [](const MemberContent& left, const MemberContent& right) {
      return strverscmp(left.name.c_str(), right.name.c_str()) < 0;
    };
    if (!std::ranges::is_sorted(members, is_before)) std::ranges::stable_sort(members, is_before);
    return members;
  }

  uint64_t max_bytes_;
};

class ConcatFilter final : public ClassStateFilter {
 public:
  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) override {
    return std::make_unique<ConcatCollector>(members, max_bytes);
  }
};

}  // namespace

std::shared_ptr<Filter> create_concat_filter(FilterOptions& /*options*/) {
  return std::make_shared<ConcatFilter>();
}

}  // namespace tgfs
