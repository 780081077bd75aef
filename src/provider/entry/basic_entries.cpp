#include "provider/entry/basic_entries.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "base/common/parsing.h"

namespace tgfs {
namespace {

class FixedDirectory final : public Directory {
 public:
  explicit FixedDirectory(std::vector<NamedEntry> children) : children_(std::move(children)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto child = std::ranges::find(children_, name, &NamedEntry::name);
    if (child == children_.end()) return make_not_found_error(name);
    return child->entry;
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    entries.reserve(children_.size());
    for (const NamedEntry& child : children_) entries.push_back({child.name, child.entry->get_attributes()});
    return entries;
  }

 private:
  const std::vector<NamedEntry> children_;
};

class GeneratedFile final : public Entry {
 public:
  explicit GeneratedFile(std::function<Result<std::string>(Blocking)> generate)
      : generate_(std::move(generate)) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    Result<std::string> content = generate_(blocking);
    if (!content) return forward_error(content);
    return select_range(make_bytes(std::move(*content)), range);
  }

 private:
  const std::function<Result<std::string>(Blocking)> generate_;
};

// A shorter number is smaller, and every number precedes every other name.
std::pair<size_t, std::string_view> get_sort_key(const DirectoryEntry& entry) {
  const bool is_numeric = std::ranges::all_of(entry.name, is_digit);
  return {is_numeric ? entry.name.size() : SIZE_MAX, entry.name};
}

}  // namespace

EntryPointer make_fixed_directory(std::vector<NamedEntry> children) {
  return std::make_shared<FixedDirectory>(std::move(children));
}

EntryPointer make_generated_file(std::function<Result<std::string>(Blocking)> generate) {
  return std::make_shared<GeneratedFile>(std::move(generate));
}

tl::unexpected<Error> make_not_found_error(std::string_view name) {
  return make_error(ENOENT, "no such file or directory: '{:.255}'", name);
}

tl::unexpected<Error> make_would_block_error() { return tl::unexpected(Error{EWOULDBLOCK, "would block"}); }

tl::unexpected<Error> make_exited_error() { return make_error(ESRCH, "process exited"); }

std::optional<uint32_t> parse_numeric_name(std::string_view name) {
  if (name.size() > 1 && name[0] == '0') return std::nullopt;
  return parse_unsigned<uint32_t>(name);
}

Status check_entry_name(std::string_view name) {
  const bool has_separator = name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos;
  if (!name.empty() && name.size() <= NAME_MAX && name != "." && name != ".." && !has_separator) return {};
  return make_error(EINVAL,
                    "{:?} is not a file name: expected 1 to {} bytes without '/', other than '.' and '..'",
                    name.substr(0, NAME_MAX), NAME_MAX);
}

std::string expand_placeholder(std::string_view text, std::string_view placeholder, std::string_view value) {
  const auto convert_view = [](std::string_view view) { return absl::string_view(view.data(), view.size()); };
  return absl::StrReplaceAll(convert_view(text), {{convert_view(placeholder), convert_view(value)}});
}

void sort_listing(std::vector<DirectoryEntry>& entries) {
  std::ranges::stable_sort(entries, {}, get_sort_key);
}

}  // namespace tgfs
