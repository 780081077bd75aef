#include "base/selectors/path.h"

#include <algorithm>

#include "base/common/lines.h"
#include "base/sets/name_syntax.h"

namespace tgfs {
namespace {

// Each path of at most PATH_MAX bytes is within this limit.
constexpr size_t kMaxComponentCount = 2048;
// Bounds the recursion depth of an expansion.
constexpr size_t kMaxSelectorCount = 64;

// Parses `@SET[:key=value...]`, and appends its options to `option_items`.
Status parse_selector(std::string_view text, PathComponent& component,
                      std::vector<std::string_view>& option_items) {
  const size_t set_end = std::min(text.find(':'), text.size());
  component.is_selector = true;
  component.text = text.substr(1, set_end - 1);
  if (component.text.empty()) {
    return make_error(EINVAL, "selector {} has no set: write @all, or names and ranges", quote_excerpt(text));
  }
  if (component.text != "all") {
    auto names = NameSet::parse_selector(component.text);
    if (!names) return forward_error(names);
    if (names->contains(".") || names->contains("..")) {
      return make_error(EINVAL, "selector {} names '.' or '..'", quote_excerpt(text));
    }
    component.names = std::move(*names);
  }
  if (set_end == text.size()) return {};
  return for_each_field(text.substr(set_end + 1), ':', [&](std::string_view item) {
    option_items.push_back(item);
    return Status();
  });
}

}  // namespace

size_t Path::get_selector_count() const {
  return std::ranges::count(components, true, &PathComponent::is_selector);
}

Result<Path> parse_path(std::string_view text) {
  if (text.find('\0') != std::string_view::npos)
    return make_error(EINVAL, "path {} has a NUL byte", quote_excerpt(text));
  constexpr size_t kTypicalComponentCount = 6;
  Path path;
  path.components.reserve(kTypicalComponentCount);
  std::vector<std::string_view> option_items;
  const Status status = for_each_field(text, '/', [&](std::string_view name) -> Status {
    if (name.empty() || name == ".") return {};
    if (name == "..") return make_error(EINVAL, "path {} has the component '..'", quote_excerpt(text));
    if (path.components.size() == kMaxComponentCount)
      return make_error(ENAMETOOLONG, "path {} has more than {} components", quote_excerpt(text),
                        kMaxComponentCount);
    PathComponent& component = path.components.emplace_back();
    if (name.starts_with('@') && !name.starts_with("@@"))
      return parse_selector(name, component, option_items);
    component.text = name.substr(name.starts_with('@') ? 1 : 0);
    return {};
  });
  if (!status) return forward_error(status);
  if (path.get_selector_count() > kMaxSelectorCount)
    return make_error(ENAMETOOLONG, "path {} has more than {} selectors", quote_excerpt(text),
                      kMaxSelectorCount);
  if (option_items.empty()) return path;
  auto options = parse_options(option_items);
  if (!options) return forward_error(options);
  path.options = std::move(*options);
  return path;
}

std::string format_components(const Path& path) {
  std::string text;
  for (const PathComponent& component : path.components) {
    if (!text.empty()) text += '/';
    if (component.is_selector || component.text.starts_with('@')) text += '@';
    for (const char character : component.text) {
      // Only a selector that a caller built from folded text has a `/`.
      if (character == '/') {
        text += "%2F";
      } else {
        text += character;
      }
    }
  }
  return text;
}

}  // namespace tgfs
