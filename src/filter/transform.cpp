#include "filter/transform.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/common/communication_frames.h"
#include "base/common/lines.h"
#include "base/common/stack_formats.h"

namespace tgfs {
namespace {

std::optional<Range> find_first_line(LinePattern& pattern, std::string_view content,
                                     const TransformProgress& progress) {
  return progress.is_streaming ? pattern.find_line(content, 0) : pattern.find_first_line(content);
}

class CommunicationCut {
 public:
  void operator()(Result<Bytes>& member, TransformProgress& progress) {
    const std::optional<size_t> end =
        progress.is_streaming ? find_end(member->view) : find_cached_end(member->view);
    if (!end) return;
    progress.is_last = true;
    const std::string_view rest = member->view.substr(*end);
    member->view.remove_suffix(rest.size());
    // The frames that remain are among the inferred ones, so they keep their mark.
    if (rest.find(kInferredCallersFrame) != std::string_view::npos) {
      member = make_bytes(fmt::format("{}{}\n", member->view, kInferredCallersFrame));
    }
  }

 private:
  static std::optional<size_t> find_end(std::string_view stack) {
    for (std::string_view rest = stack; !rest.empty();) {
      if (is_communication_frame(take_line(rest))) return stack.size() - rest.size();
    }
    return std::nullopt;
  }

  // A digest takes a tenth of the time of a search, and a node has few distinct stacks.
  std::optional<size_t> find_cached_end(std::string_view stack) {
    const Digest digest = compute_digest(stack);
    auto& entries = ends_[digest.low % ends_.size()];
    const auto* entry = std::ranges::find(entries, digest, &CacheEntry::first);
    if (entry != entries.end()) return entry->second;
    std::shift_right(entries.begin(), entries.end(), 1);
    entries.front() = {digest, find_end(stack)};
    return entries.front().second;
  }

  using CacheEntry = std::pair<Digest, std::optional<uint32_t>>;
  // Four-way associative. With one way, a quarter of 40 stacks would evict each other.
  std::array<std::array<CacheEntry, 4>, 32> ends_;
};

struct PatternCut {
  LinePattern pattern;

  void operator()(Result<Bytes>& member, TransformProgress& progress) {
    if (const auto line = find_first_line(pattern, member->view, progress)) {
      progress.is_last = true;
      member->view = member->view.substr(0, line->end);
    }
  }
};

struct GrepTransform {
  LinePattern pattern;
  bool is_inverted = false;
  bool has_line_numbers = false;
  uint64_t max_count = 0;

  void operator()(Result<Bytes>& member, TransformProgress& progress) {
    const std::string_view content = member->view;
    std::string output;
    uint64_t& selected_count = progress.selected_count;
    uint64_t& line_number = progress.line_count;
    const auto consume_lines = [&](Range range, bool is_selected) {
      std::string_view lines = content.substr(range.begin, range.end - range.begin);
      if (!is_selected && has_line_numbers && (range.end < content.size() || !progress.is_last)) {
        line_number += std::ranges::count(lines, '\n');
      }
      for (; is_selected && !lines.empty() && selected_count < max_count; ++selected_count) {
        if (has_line_numbers) output += fmt::format("{}:", ++line_number);
        (output += take_line(lines)) += '\n';
      }
    };
    size_t offset = 0;
    for (auto line = find_first_line(pattern, content, progress); line && selected_count < max_count;
         line = pattern.find_line(content, offset)) {
      consume_lines({offset, line->begin}, is_inverted);
      consume_lines(*line, !is_inverted);
      offset = line->end;
    }
    consume_lines({offset, content.size()}, is_inverted);
    progress.is_last |= selected_count == max_count;
    member = output.empty() ? Bytes{""} : make_bytes(std::move(output));
  }
};

struct DigestTransform {
  void operator()(Result<Bytes>& part, TransformProgress& progress) const {
    if (!progress.state) {
      progress.state = std::make_shared<XXH3_state_t>();
      XXH3_128bits_reset(static_cast<XXH3_state_t*>(progress.state.get()));
    }
    auto* const state = static_cast<XXH3_state_t*>(progress.state.get());
    XXH3_128bits_update(state, part->view.data(), part->view.size());
    progress.byte_count += part->view.size();
    part = Bytes{};
    if (!progress.is_last) return;
    const XXH128_hash_t digest = XXH3_128bits_digest(state);
    part = make_bytes(fmt::format("{:016x}{:016x} {}\n", digest.high64, digest.low64, progress.byte_count));
  }
};

class TransformingFilter final : public Filter {
 public:
  TransformingFilter(Transform transform, std::shared_ptr<Filter> filter)
      : transform_(std::move(transform)), filter_(std::move(filter)) {}

  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& retained) override {
    for (Result<Bytes>& member : members) {
      TransformProgress progress;
      if (member) transform_(member, progress);
    }
    return filter_->map_members(node, members, retained);
  }

  void append_transforms(TransformChain& chain) const override {
    // A log that was truncated under its writer starts with a hole, which may be longer than any line.
    if (chain.transforms.empty()) chain.may_shorten_lines = transform_.target<GrepTransform>() != nullptr;
    chain.transforms.push_back(&transform_);
    chain.needs_whole_lines |= transform_.target<DigestTransform>() == nullptr;
    chain.max_steps_per_byte += get_max_steps_per_byte(transform_);
    filter_->append_transforms(chain);
  }

  Result<std::string> map_transformed(NodeId node, std::span<Result<Bytes>> members,
                                      std::vector<RetainedContent>& retained) override {
    return filter_->map_transformed(node, members, retained);
  }

  Result<std::string> merge_states(std::span<const std::string_view> states) override {
    return filter_->merge_states(states);
  }

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t max_bytes) override {
    return filter_->create_collector(members, max_bytes);
  }

  bool can_select_members() const override { return filter_->can_select_members(); }
  Result<std::string> select_members(std::string_view state, const MemberSelection& selection) override {
    return filter_->select_members(state, selection);
  }

  bool supports_format(Format format) const override { return filter_->supports_format(format); }
  bool needs_function_ids() const override { return filter_->needs_function_ids(); }
  bool may_block() const override { return filter_->may_block(); }
  Status check_options() override { return filter_->check_options(); }
  bool has_valid_options() const override { return filter_->has_valid_options(); }

 private:
  Transform transform_;
  std::shared_ptr<Filter> filter_;
};

}  // namespace

Transform create_cut_transform(FilterOptions& options, bool may_read_stacks) {
  if (options.get_text("cut") == kCommunicationCut) return CommunicationCut();
  auto pattern = options.get_pattern("cut");
  if (!pattern) return {};
  if (may_read_stacks) pattern->ignore_function_ids();
  return PatternCut{std::move(*pattern)};
}

Transform create_digest_transform() { return DigestTransform(); }

uint64_t get_max_steps_per_byte(const Transform& transform) {
  if (const auto* grep = transform.target<GrepTransform>()) return grep->pattern.get_max_steps_per_byte();
  if (const auto* cut = transform.target<PatternCut>()) return cut->pattern.get_max_steps_per_byte();
  return 0;
}

Result<std::string_view> get_field(std::string_view content, std::string_view name) {
  if (const auto value = find_field(content, name)) return *value;
  return make_error(ENODATA, "content has no field '{:.200}'", name);
}

Transform create_field_transform(FilterOptions& options) {
  const auto name = options.get_text("field");
  if (!name) return {};
  return [name = std::string(*name)](Result<Bytes>& member, TransformProgress& progress) {
    const auto value = get_field(member->view, name);
    progress.is_last |= value.has_value();
    if (value || !progress.is_last) {
      member->view = value.value_or("");
    } else {
      member = forward_error(value);
    }
  };
}

Transform create_grep_transform(FilterOptions& options) {
  auto pattern = options.get_pattern("pattern", options.get_flag("ignore_case"));
  if (!pattern) return {};
  const uint32_t max_count = options.get_count("max_count", 0, {1, UINT32_MAX});
  return GrepTransform{std::move(*pattern), options.get_flag("invert"), options.get_flag("line_numbers"),
                       max_count == 0 ? UINT64_MAX : max_count};
}

std::shared_ptr<Filter> prepend_transform(Transform transform, std::shared_ptr<Filter> filter) {
  if (!transform) return filter;
  return std::make_shared<TransformingFilter>(std::move(transform), std::move(filter));
}

}  // namespace tgfs
