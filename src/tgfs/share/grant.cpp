#include "tgfs/share/grant.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "base/common/lines.h"
#include "base/selectors/path.h"

namespace tgfs::share {
namespace {

struct FileClass {
  std::string_view permission;  // Empty for what every credential allows.
  std::string_view files;       // Patterns below the directory of a rank, or of one of its children.
};

constexpr std::string_view kStackFiles =
    "stack stack_source native_stack native_stack_source thread_stacks thread_stacks_source "
    "native_thread_stacks native_thread_stacks_source threads/*/stack threads/*/stack_source "
    "threads/*/native_stack threads/*/native_stack_source profile";

constexpr std::array<FileClass, 7> kFileClasses = {{
    {"", kStackFiles},
    {"", "status threads/*/status gpu events"},
    {"", "evidence wait progress communication nccl_id"},
    // A read of `gpu_stack` stops the rank for seconds, and one of `nccl_status` can crash it.
    {"control", "ctl gpu_stack nccl_status"},
    {"variables",
     "variables registers globals/* values/* summaries/* threads/*/variables threads/*/registers "
     "threads/*/values/* threads/*/summaries/*"},
    {"environment", "environment cmdline descriptors maps memory limits affinity"},
    {"memory", "core"},
}};
constexpr std::string_view kWritableFile = "ctl";

// `where` examines only `status`, `stack`, or an exported file itself.
constexpr std::string_view kOptions =
    "filter format timeout quorum stragglers max_bytes offset length tail where cut field counts_only "
    "function_ids children pattern ignore_case invert line_numbers max_count buckets k fields ascending "
    "library_frames";
// A plug-in is the code of the session's user.
constexpr std::string_view kFilters =
    "classes digest tree threads grep concat count sum min max stats histogram top profile";

constexpr std::string_view kPartialEntry = "/@:partial";

bool has_word(std::string_view words, std::string_view word) {
  return std::ranges::count(split_fields(words, ' '), word) > 0;
}

bool is_selector(std::string_view component) {
  return component.starts_with('@') && !component.starts_with("@@");
}

std::vector<std::string_view> list_option_keys(std::string_view path) {
  std::vector<std::string_view> keys;
  for (const std::string_view component : split_fields(path, '/')) {
    const auto items =
        is_selector(component) ? split_fields(component, ':') : std::vector<std::string_view>();
    for (size_t index = 1; index < items.size(); ++index)
      keys.push_back(items[index].substr(0, items[index].find('=')));
  }
  return keys;
}

Status check_options(std::string_view text, const GroupOptions& options) {
  for (const std::string_view key : list_option_keys(text)) {
    if (!has_word(kOptions, key))
      return make_error(EACCES, "a credential does not allow the option {:?}", key);
    if (key == "max_bytes" && options.max_bytes > kMaxGuestResultBytes) {
      return make_error(EACCES, "with a credential, max_bytes is at most {}, got {}", kMaxGuestResultBytes,
                        options.max_bytes);
    }
  }
  if (has_word(kFilters, options.filter.name)) return {};
  return make_error(EACCES, "a credential allows only the filters {}; got {:?}", kFilters,
                    options.filter.name);
}

// Returns whether `path` is the start of `pattern`, or all of it.
bool matches_prefix(const std::vector<std::string>& pattern, const Path& path) {
  for (size_t index = 0; index < path.components.size(); ++index) {
    const PathComponent& component = path.components[index];
    if (index == pattern.size()) return false;
    if (pattern[index] == "**") return true;
    if (pattern[index] != "*" && (component.is_selector || component.text != pattern[index])) return false;
  }
  return true;
}

}  // namespace

std::vector<std::string> list_permissions() {
  std::vector<std::string> names;
  for (const FileClass& file_class : kFileClasses) {
    if (!file_class.permission.empty()) names.emplace_back(file_class.permission);
  }
  return names;
}

Grant::Grant(PinnedJob job, const std::set<std::string>& permissions, const std::set<std::string>& exports)
    : job_(std::move(job)) {
  for (std::vector<std::string> directory :
       {std::vector<std::string>{"jobs", job_.name, "*"}, {"nodes", "*", "jobs", job_.name, "*"}}) {
    add_process_rules(directory, permissions);
    directory.insert(directory.end(), {"children", "*"});
    add_process_rules(directory, permissions);
  }
  // `tgfs watch` reads it to see which nodes respond.
  rules_.push_back({.pattern = {"nodes", "*", "system", "version"}, .is_granted = true});
  for (const std::string& name : exports) {
    for (const char* tree : {"files", "links"})  // The mount looks paths up in the second.
      rules_.push_back({.pattern = {"nodes", "*", tree, name, "**"}, .is_granted = true});
  }
}

void Grant::add_process_rules(const std::vector<std::string>& directory,
                              const std::set<std::string>& permissions) {
  for (const auto& [permission, files] : kFileClasses) {
    for (const std::string_view file : split_fields(files, ' ')) {
      Rule& rule = rules_.emplace_back(
          Rule{directory, permission, permission.empty() || permissions.contains(std::string(permission)),
               file == kWritableFile});
      for (const std::string_view name : split_fields(file, '/')) rule.pattern.emplace_back(name);
    }
  }
}

Status Grant::check_path(std::string_view text, bool needs_file, bool is_write) const {
  // That file only says which nodes the listing of its directory lacks.
  if (text.ends_with(kPartialEntry) && !is_write) {
    text.remove_suffix(kPartialEntry.size());
    needs_file = false;
  }
  const Result<Path> path = parse_path(text);
  if (!path) return forward_error(path);
  std::string hint;
  for (const Rule& rule : rules_) {
    if (!matches_prefix(rule.pattern, *path) ||
        (needs_file && path->components.size() < rule.pattern.size()) || (is_write && !rule.is_writable))
      continue;
    if (rule.is_granted) return check_options(text, path->options);
    hint = fmt::format("; that needs `tgfs share --allow {}`", rule.permission);
  }
  return make_error(EACCES, "the credential for the job '{}' does not allow {} '{:.200}'{}", job_.name,
                    is_write ? "a write to" : "access to", format_components(*path), hint);
}

Status Grant::check_lookup(std::string_view path) const {
  return check_path(path, /*needs_file=*/false, /*is_write=*/false);
}

Result<std::string> Grant::check_open(std::string_view path, bool is_write) const {
  if (const Status status = check_path(path, /*needs_file=*/true, is_write); !status)
    return forward_error(status);
  std::string limited_path(path);
  const std::vector<std::string_view> components = split_fields(path, '/');
  const auto selector = std::ranges::find_if(components, is_selector);
  if (selector != components.end() && !path.ends_with(kPartialEntry) &&
      std::ranges::count(list_option_keys(path), "max_bytes") == 0)
    limited_path.insert(selector->end() - path.begin(), fmt::format(":max_bytes={}", kMaxGuestResultBytes));
  return limited_path;
}

Status Grant::check_selection(std::string_view line) const {
  const std::string prefix = fmt::format("jobs/{}/@", job_.name);
  if (line.starts_with(prefix) && line.find_first_of("/\r\n", prefix.size()) == line.size() - 1 &&
      line.ends_with('\n'))
    return check_lookup(line.substr(0, line.size() - 1));
  return make_error(EACCES, "the credential allows only a selection {}SET, got {:?}", prefix,
                    line.substr(0, 200));
}

std::string Grant::pin_job(std::string_view path) const {
  std::vector<std::string_view> names = split_fields(path, '/');
  std::erase_if(names,
                [](std::string_view name) { return name.empty() || name == "."; });  // As `parse_path`.
  const size_t index = !names.empty() && names.front() == "nodes" ? 3 : 1;
  std::string pinned_path(path);
  if (index < names.size() && names[index - 1] == "jobs" && names[index] == job_.name)
    pinned_path.replace(names[index].data() - path.data(), names[index].size(), job_.to_string());
  return pinned_path;
}

std::string Grant::unpin_job(std::string_view text) const {
  return absl::StrReplaceAll({text.data(), text.size()}, {{job_.to_string(), job_.name}});
}

Listing Grant::filter_listing(std::string_view directory, Listing listing) const {
  const Path path = parse_path(directory).value_or(Path{.components = {{.is_selector = true}}});
  std::set<std::string> names;
  for (const Rule& rule : rules_) {
    if (!rule.is_granted || !matches_prefix(rule.pattern, path)) continue;
    const std::string& name = rule.pattern[std::min(path.components.size(), rule.pattern.size() - 1)];
    if (name == "*" || name == "**") return listing;
    names.insert(name);
  }
  Listing allowed;
  allowed.undecided = std::move(listing.undecided);
  for (size_t index = 0; index < listing.size(); ++index) {
    if (DirectoryEntry entry = listing.get_entry(index); names.contains(entry.name))
      allowed.add_entry(std::move(entry.name), entry.attributes);
  }
  return allowed;
}

}  // namespace tgfs::share
