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
    if (format == Format::kJson) output.append("[");
    size_t index = 0;
    visit_sorted_members(output, [&](const MemberContent& member) {
      if (format == Format::kJson) {
        output.start_json_element(index++);
        output.append(R"({"member": )");
        output.append_json_string(member.name);
        output.append(", ");
        output.append_json_content(member.content);
        output.append("}");
      } else {
        output.append("member ");
        output.append_escaped(member.name);
        output.append("\n");
        output.append_indented_lines(member.content);
      }
    });
    if (format == Format::kJson) output.append("]");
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

  void visit_members(const std::function<void(MemberContent)>& visit) {
    apply_size_limit([&](std::string_view content, Range included, Range) {
      for (uint64_t index = included.begin; index < included.end; ++index)
        visit({get_members().names.get_name(static_cast<uint32_t>(index)), content});
    });
  }

  // Lists the members first, within the memory of `output`, only if the table has them in another order.
  void visit_sorted_members(Output& output, const std::function<void(MemberContent)>& visit) {
    const auto is_before = [](const MemberContent& left, const MemberContent& right) {
      return strverscmp(left.name.c_str(), right.name.c_str()) < 0;
    };
    bool is_sorted = true;
    uint64_t member_count = 0;
    uint64_t list_bytes = 0;
    MemberContent previous;
    visit_members([&](MemberContent member) {
      is_sorted &= member_count++ == 0 || !is_before(member, previous);
      list_bytes += sizeof(member) * 3 / 2 + member.name.size();  // With the buffer of the sort.
      previous = std::move(member);
    });
    if (is_sorted) return visit_members(visit);
    output.claim_bytes(list_bytes);
    std::vector<MemberContent> members;
    members.reserve(member_count);
    visit_members([&](MemberContent member) { members.push_back(std::move(member)); });
    std::ranges::stable_sort(members, is_before);
    for (MemberContent& member : members) visit(std::move(member));
    output.release_bytes(list_bytes);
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
