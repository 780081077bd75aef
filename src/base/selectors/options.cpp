#include "base/selectors/options.h"

#include <algorithm>
#include <array>

#include "base/common/parsing.h"
#include "base/sets/name_syntax.h"

namespace tgfs {
namespace {

constexpr size_t kMaxOptionCount = 64;

Status set_byte_count(std::string_view key, std::string_view value, uint64_t& byte_count) {
  const auto number = parse_unsigned<int64_t>(value);
  if (!number) {
    return make_error(EINVAL, "{} must be a byte count from 0 to {}, got {}", key, INT64_MAX,
                      quote_excerpt(value));
  }
  byte_count = static_cast<uint64_t>(*number);
  return {};
}

Status set_format(std::string_view value, Format& format) {
  constexpr std::array<std::string_view, 4> kFormatNames{"text", "json", "dot", "folded"};
  const auto* name = std::ranges::find(kFormatNames, value);
  if (name == kFormatNames.end()) {
    return make_error(EINVAL, "format must be text, json, dot or folded, got {}", quote_excerpt(value));
  }
  format = static_cast<Format>(name - kFormatNames.begin());
  return {};
}

Status set_timeout(std::string_view value, Duration& timeout) {
  const auto duration = parse_duration(value);
  if (!duration || *duration < kMinTimeout || *duration > kMaxTimeout) {
    return make_error(EINVAL, "timeout must be a duration from 1ms to 1h, such as 500ms or 2s, got {}",
                      quote_excerpt(value));
  }
  timeout = *duration;
  return {};
}

Status set_quorum(std::string_view value, Quorum& quorum) {
  quorum.is_explicit = true;
  if (value.ends_with('%')) {
    quorum.percent = parse_unsigned<double>(value.substr(0, value.size() - 1));
    if (quorum.percent && *quorum.percent <= 100) return {};
  } else if (const auto member_count = parse_unsigned<uint64_t>(value)) {
    quorum.member_count = *member_count;
    return {};
  }
  return make_error(EINVAL, "quorum must be a member count or a percentage from 0% to 100%, got {}",
                    quote_excerpt(value));
}

Status set_cursor_mode(std::string_view value, CursorMode& mode) {
  if (value != "resumable" && value != "snapshot")
    return make_error(EINVAL, "cursor must be resumable or snapshot, got {}", quote_excerpt(value));
  mode = value == "snapshot" ? CursorMode::kSnapshot : CursorMode::kResumable;
  return {};
}

Status set_straggler_policy(std::string_view value, bool& skips_stragglers) {
  if (value != "wait" && value != "skip")
    return make_error(EINVAL, "stragglers must be wait or skip, got {}", quote_excerpt(value));
  skips_stragglers = value == "skip";
  return {};
}

Status set_option(std::string_view key, std::string value, GroupOptions& options) {
  if (key == "format") return set_format(value, options.format);
  if (key == "timeout") return set_timeout(value, options.timeout);
  if (key == "quorum") return set_quorum(value, options.quorum);
  if (key == "stragglers") return set_straggler_policy(value, options.skips_stragglers);
  if (key == "cursor") return set_cursor_mode(value, options.range.cursor_mode);
  if (key == "max_bytes") return set_byte_count(key, value, options.max_bytes);
  if (key == "offset") return set_byte_count(key, value, options.range.offset);
  if (key == "length" || key == "tail") return set_byte_count(key, value, options.range.length);
  if (key == "filter" || key == "where") {
    if (value.empty()) return make_error(EINVAL, "option '{}' has an empty value", key);
    (key == "filter" ? options.filter.name : options.where) = std::move(value);
  } else {
    options.filter.options.emplace_back(key, std::move(value));
  }
  return {};
}

}  // namespace

Result<GroupOptions> parse_options(std::span<const std::string_view> items) {
  if (items.size() > kMaxOptionCount) {
    return make_error(EINVAL, "a path takes at most {} options, got {}", kMaxOptionCount, items.size());
  }
  GroupOptions options;
  std::vector<std::string_view> keys;
  const auto has_key = [&](std::string_view key) { return std::ranges::find(keys, key) != keys.end(); };
  for (const std::string_view item : items) {
    const std::string_view key = item.substr(0, item.find('='));
    if (key.empty() || key == item) {
      return make_error(EINVAL, "option {} is not KEY=VALUE (write ':' in a name or value as %3A)",
                        quote_excerpt(item));
    }
    if (has_key(key)) return make_error(EINVAL, "option {} is given more than once", quote_excerpt(key));
    keys.push_back(key);
    auto value = decode_escapes(item.substr(key.size() + 1));
    if (!value) return forward_error(value);
    if (const Status status = set_option(key, std::move(*value), options); !status)
      return forward_error(status);
  }
  options.has_offset = has_key("offset");
  options.range.is_tail = has_key("tail");
  options.range.is_line_aligned = options.range.is_tail && has_key("pattern");
  if (options.range.is_tail && (has_key("offset") || has_key("length"))) {
    return make_error(EINVAL, "option 'tail' conflicts with '{}'", has_key("offset") ? "offset" : "length");
  }
  return options;
}

}  // namespace tgfs
