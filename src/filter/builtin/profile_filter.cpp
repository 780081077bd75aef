// The filter `profile`: the call tree of the members' `profile` files, and the members that the others wait
// for.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory_resource>
#include <tuple>

#include "base/common/communication_frames.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/text.h"
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/reduction.h"
#include "filter/builtin/stragglers.h"

namespace tgfs {
namespace {

// The text shows the frames that have this share of some member's time.
constexpr double kMinShownShare = 0.02;
// Keeps the sum over 2^24 members in range. It is about 6 days.
constexpr uint64_t kMaxMemberTime = uint64_t{1} << 39;

constexpr uint64_t kWholeShare = 1'000'000;

// A value, and the lowest member that has it.
struct Extreme {
  uint64_t value = 0;
  MemberId member;

  auto operator<=>(const Extreme&) const = default;  // NOLINT(modernize-use-nullptr)
  TGFS_FIELDS(value, member)
};

// Of the members that have a frame.
struct Extremes {
  Extreme min;
  Extreme max;

  void merge(const Extremes& other) {
    min = std::min(min, other.min);
    if (std::tie(other.max.value, max.member) > std::tie(max.value, other.max.member)) max = other.max;
  }
  TGFS_FIELDS(min, max)
};

double to_fraction(const Extreme& share) { return static_cast<double>(share.value) / kWholeShare; }

// Times are in microseconds, and include the callees, except for `own_sum`.
struct FrameNode {
  uint32_t parent = 0;
  std::string_view frame;     // In `ProfileState::frame_memory`, or in the encoded state.
  uint64_t member_count = 0;  // Of those that have the frame.
  uint64_t sum = 0;
  uint64_t own_sum = 0;
  Extremes times;
  Extremes shares;           // Of each member's own time, which is kWholeShare.
  uint32_t first_child = 0;  // Only from `add_child`.
  uint64_t member_time = 0;  // During `add_member`, 1 more than its time if the member has the frame.

  void merge_times(const FrameNode& other) {
    if (other.member_count == 0) return;
    if (member_count == 0) std::tie(times, shares) = std::tie(other.times, other.shares);
    times.merge(other.times);
    shares.merge(other.shares);
    member_count += other.member_count;
    sum += other.sum;
    own_sum += other.own_sum;
  }
  TGFS_FIELDS(parent, frame, member_count, sum, own_sum, times, shares)
};

struct ProfileState {
  std::vector<FrameNode> nodes{1};  // The root has no frame. A parent precedes its children.
  StragglerEvidence stragglers;
  uint64_t sample_count = 0;
  // Only those from `add_child`, without first children: most frames have one callee.
  absl::flat_hash_map<std::pair<uint32_t, std::string_view>, uint32_t> indexes;
  std::unique_ptr<std::pmr::monotonic_buffer_resource> frame_memory =
      std::make_unique<std::pmr::monotonic_buffer_resource>();

  uint32_t add_child(uint32_t parent, std::string_view frame) {
    const uint32_t first_child = nodes[parent].first_child;
    if (first_child != 0) {
      if (nodes[first_child].frame == frame) return first_child;
      if (const auto position = indexes.find({parent, frame}); position != indexes.end())
        return position->second;
    }
    const auto index = static_cast<uint32_t>(nodes.size());
    char* const copy = static_cast<char*>(frame_memory->allocate(frame.size() + 1, 1));
    nodes.push_back({parent, {copy, frame.copy(copy, frame.size())}});
    if (first_child == 0) {
      nodes[parent].first_child = index;
    } else {
      indexes.emplace(std::pair(parent, nodes.back().frame), index);
    }
    return index;
  }

  void encode(ByteWriter& writer) const { writer.write(nodes, stragglers, sample_count); }
  void decode(ByteReader& reader) {
    nodes.clear();
    reader.read(nodes, stragglers, sample_count);
    if (nodes.empty()) throw DecodeError("the profile has no root");
    for (size_t index = 1; index < nodes.size(); ++index) {
      if (nodes[index].parent >= index) throw DecodeError("a frame precedes its caller");
    }
  }
};

class ProfileRenderer {
 public:
  ProfileRenderer(const ProfileState& state, const MemberTable& members, Output& output)
      : state_(state), members_(members), output_(output), children_(state.nodes.size()) {
    for (uint32_t index = 1; index < state.nodes.size(); ++index)
      children_[state.nodes[index].parent].push_back(index);
    for (std::vector<uint32_t>& children : children_) {
      std::ranges::sort(children, {}, [&](uint32_t index) {
        return std::pair(~state.nodes[index].sum, state.nodes[index].frame);
      });
    }
  }

  void render_folded() {
    std::vector<std::string_view> frames;
    visit_frames([&](const FrameNode& node, size_t depth) {
      frames.resize(depth);
      frames.emplace_back(node.frame);
      if (node.own_sum > 0) output_.append_formatted("{} {}\n", fmt::join(frames, ";"), node.own_sum);
      return true;
    });
  }

  void render_json() {
    const auto [stragglers, counts_sleep_as_wait, cpu_waiters, tested_count, has_equal_helpers,
                awaits_cpu_waiters] = state_.stragglers.find_stragglers();
    output_.append_formatted(
        R"({{"stragglers": {{"members": "{}", "wait_share": {}, "median_wait_share": {}, "counts_sleep": {}, )"
        R"("tested_count": {}, "has_equal_helpers": {}}}, )"
        R"("cpu_waiters": {{"members": "{}", "share": {}, "median_share": {}, "are_awaited": {}}}, )"
        R"("sum_us": {}, "sample_count": {}, "frames": [)",
        format_members(stragglers.members), stragglers.share, stragglers.median_share, counts_sleep_as_wait,
        tested_count, has_equal_helpers, format_members(cpu_waiters.members), cpu_waiters.share,
        cpu_waiters.median_share, awaits_cpu_waiters, get_root().sum, state_.sample_count);
    size_t count = 0;
    visit_frames([&](const FrameNode& node, size_t depth) {
      output_.start_json_element(count++);
      const bool is_in_all = node.member_count == get_root().member_count;
      output_.append_formatted(
          R"({{"frame": {}, "depth": {}, "count": {}, "sum_us": {}, "own_us": {}, "min_us": {}, "min_member": "{}", )"
          R"("max_us": {}, "max_member": "{}", "min_share": {}, "min_share_member": "{}", "max_share": {}, )"
          R"("max_share_member": "{}"}})",
          quote_json(node.frame), depth, node.member_count, node.sum, node.own_sum,
          is_in_all ? node.times.min.value : 0, is_in_all ? format_members({node.times.min.member}) : "",
          node.times.max.value, format_members({node.times.max.member}),
          is_in_all ? to_fraction(node.shares.min) : 0,
          is_in_all ? format_members({node.shares.min.member}) : "", to_fraction(node.shares.max),
          format_members({node.shares.max.member}));
      return true;
    });
    output_.append("]}");
  }

  void render_text() {
    const FrameNode& root = get_root();
    if (root.sum == 0) return output_.append("no samples yet\n");
    const Outliers stragglers = state_.stragglers.find_stragglers().stragglers;
    output_.append_formatted("stragglers: {}\nwait: {:.0f}% at least, {:.0f}% in the median\n\n",
                             stragglers.members.empty() ? "none" : format_members(stragglers.members),
                             100 * stragglers.share, 100 * stragglers.median_share);
    output_.append_formatted("{:>6}  {:<17}{:<17}frame\n", "mean", "  min (member)", "  max (member)");
    const auto format_extreme = [&](const Extreme& extreme) {
      return fmt::format("{:4.0f}% ({})", 100 * to_fraction(extreme), format_members({extreme.member}));
    };
    visit_frames([&](const FrameNode& node, size_t depth) {
      if (to_fraction(node.shares.max) < kMinShownShare) return false;
      output_.append_formatted(
          "{:5.1f}%  {:<16} {:<16} {}{}\n",
          100 * static_cast<double>(node.sum) / static_cast<double>(root.sum),
          node.member_count == root.member_count ? format_extreme(node.shares.min) : "   0%",
          format_extreme(node.shares.max), std::string(depth, ' '), escape_control_characters(node.frame));
      return true;
    });
  }

 private:
  const FrameNode& get_root() const { return state_.nodes.front(); }

  std::string format_members(const std::vector<MemberId>& ids) const {
    RangeSet indexes;
    for (const MemberId id : ids) {
      if (!members_.contains(id)) throw DecodeError("member out of range");
      indexes.insert(members_.get_index(id));
    }
    return members_.names.format_names(indexes);
  }

  // Visits a frame before its callees, unless it returns false, and the largest callee first.
  void visit_frames(const std::function<bool(const FrameNode&, size_t depth)>& visit) const {
    std::vector<std::pair<uint32_t, size_t>> pending{{0, 0}};
    while (!pending.empty()) {
      const auto [index, depth] = pending.back();
      pending.pop_back();
      if (index != 0 && !visit(state_.nodes[index], depth - 1)) continue;
      for (size_t count = children_[index].size(); count > 0; --count)
        pending.emplace_back(children_[index][count - 1], depth + 1);
    }
  }

  const ProfileState& state_;
  const MemberTable& members_;
  Output& output_;
  std::vector<std::vector<uint32_t>> children_;
};

struct ProfileReduction {
  using State = ProfileState;

  Status add_member(State& state, MemberId member, std::string_view content) const {
    std::vector<std::pair<std::string_view, uint64_t>> stacks;
    uint64_t sample_count = 0;
    uint64_t total_time = 0;
    std::optional<evidence::TimeShares> shares;
    while (!content.empty()) {
      std::string_view line = take_line(content);
      if (line.starts_with(evidence::kTimeSharesPrefix)) {
        if (!(shares = evidence::parse_time_shares(line)))
          return make_error(EINVAL, "filter=profile got the malformed line {:?}", line.substr(0, 200));
        continue;
      }
      if (consume_prefix(line, "# ")) {
        sample_count += parse_leading_number(line);
        continue;
      }
      const size_t space = line.rfind(' ');
      const auto time = parse_unsigned<uint64_t>(line.substr(space + 1));
      if (space == std::string_view::npos || !time || *time > kMaxMemberTime - total_time)
        return make_error(EINVAL,
                          "filter=profile needs lines `FRAME;FRAME MICROSECONDS`, as in the file `profile`");
      total_time += stacks.emplace_back(line.substr(0, space), *time).second;
    }
    if (total_time == 0) return {};
    std::vector<uint32_t> own_indexes{0};  // Of the nodes with a `member_time`.
    state.nodes[0].member_time = total_time + 1;
    for (auto [stack, time] : stacks) {
      uint32_t index = 0;
      while (!stack.empty()) {
        const std::string_view frame = take_field(stack, ';');
        index = state.add_child(index, frame);
        uint64_t& member_time = state.nodes[index].member_time;
        if (member_time == 0) own_indexes.push_back(index);
        member_time = std::max<uint64_t>(member_time, 1) + time;
        if (!keeps_library_frames && is_communication_frame(frame)) break;
      }
      state.nodes[index].own_sum += time;
    }
    for (const uint32_t index : own_indexes) {
      const uint64_t time = std::exchange(state.nodes[index].member_time, 0) - 1;
      const Extreme share{time * kWholeShare / total_time, member};
      state.nodes[index].merge_times({.member_count = 1,
                                      .sum = time,
                                      .times = {{time, member}, {time, member}},
                                      .shares = {share, share}});
    }
    if (shares) state.stragglers.add_member(member, *shares);
    state.sample_count += sample_count;
    return {};
  }

  static void merge_state(State& state, State&& other) {
    std::vector<uint32_t> indexes(other.nodes.size());
    for (size_t index = 0; index < other.nodes.size(); ++index) {
      const FrameNode& node = other.nodes[index];
      if (index != 0) indexes[index] = state.add_child(indexes[node.parent], node.frame);
      state.nodes[indexes[index]].merge_times(node);
    }
    state.stragglers.merge(other.stragglers);
    state.sample_count += other.sample_count;
  }

  static void compact_state(State& state) { state.stragglers.compact(); }

  static uint64_t count_state_bytes(const State& state) {
    uint64_t byte_count = state.stragglers.count_bytes();
    for (const FrameNode& node : state.nodes) byte_count += 2 * (sizeof node + node.frame.size());
    return byte_count;
  }

  static void render(const State& state, const MemberTable& members, Format format, Output& output) {
    ProfileRenderer renderer(state, members, output);
    if (format == Format::kFolded) return renderer.render_folded();
    format == Format::kJson ? renderer.render_json() : renderer.render_text();
  }

  bool keeps_library_frames = false;
};

class ProfileFilter final : public ReductionFilter<ProfileReduction> {
 public:
  using ReductionFilter::ReductionFilter;
  bool supports_format(Format format) const override { return format != Format::kDot; }
};

}  // namespace

std::shared_ptr<Filter> create_profile_filter(FilterOptions& options) {
  return std::make_shared<ProfileFilter>(ProfileReduction{options.get_flag("library_frames")});
}

}  // namespace tgfs
