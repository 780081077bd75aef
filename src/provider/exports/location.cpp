#include "provider/exports/location.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr int kMaxLinkCount = 40;

tl::unexpected<Error> make_escape_error() {
  return make_error(EXDEV, "the symbolic link leads out of the export");
}

struct LinkTarget {
  LocationPointer start;
  std::vector<std::filesystem::path> components;
};

// An absolute target starts at the export's root.
Result<LinkTarget> read_target(const Location& link, Blocking blocking) {
  if (blocking == Blocking::kForbidden) return make_would_block_error();
  std::string text(PATH_MAX, '\0');
  const ssize_t size = readlinkat(link.inode->get_descriptor(), "", text.data(), text.size());
  if (size < 0) return make_system_error("readlink");
  const std::filesystem::path target = text.substr(0, size);
  LocationPointer start = link.parent;
  if (target.is_relative()) return LinkTarget{start, {target.begin(), target.end()}};
  while (start->parent) start = start->parent;
  const std::filesystem::path root = std::filesystem::path(start->name).lexically_normal();
  const auto difference = std::mismatch(root.begin(), root.end(), target.begin(), target.end());
  if (difference.first != root.end() && !difference.first->empty()) return make_escape_error();
  return LinkTarget{start, {difference.second, target.end()}};
}

Result<LocationPointer> pin_component(const LocationPointer& directory, const std::string& name,
                                      Blocking blocking) {
  if (!directory->inode) return make_not_found_error(directory->name);
  if (!directory->is_directory()) return make_error(ENOTDIR, "'{}' is not a directory", directory->name);
  if (name.empty() || name == ".") return directory;
  if (name == "..")
    return directory->parent ? Result<LocationPointer>(directory->parent) : make_escape_error();
  const Result<InodePointer> inode = directory->inode->pin_child(name, blocking);
  if (!inode && inode.error().code != ENOENT) return forward_error(inode);
  return std::make_shared<const Location>(Location{directory, name, inode.value_or(nullptr)});
}

// `link_count` counts the links that one lookup has followed.
Result<LocationPointer> resolve_components(const LinkTarget& path, Blocking blocking, int& link_count) {
  Result<LocationPointer> location = path.start;
  for (const std::filesystem::path& component : path.components) {
    location = pin_component(*location, component, blocking);
    if (location && (*location)->is_link()) {
      if (++link_count > kMaxLinkCount)
        return make_error(ELOOP, "more than {} levels of symbolic links", kMaxLinkCount);
      location = read_target(**location, blocking).and_then([&](const LinkTarget& target) {
        return resolve_components(target, blocking, link_count);
      });
    }
    if (!location) break;
  }
  return location;
}

std::filesystem::path format_path_in_export(const Location& location) {
  return location.parent ? format_path_in_export(*location.parent) / location.name : "/";
}

}  // namespace

Result<LocationPointer> resolve_root(const std::string& directory, Blocking blocking) {
  Result<InodePointer> inode = Inode::pin_path(AT_FDCWD, directory, O_DIRECTORY, blocking);
  if (!inode) return forward_error(inode);
  return std::make_shared<const Location>(Location{nullptr, directory, std::move(*inode)});
}

Result<LocationPointer> resolve_child(const LocationPointer& directory, std::string_view name,
                                      Blocking blocking) {
  if (!check_entry_name(name)) return make_not_found_error(name);
  int link_count = 0;
  return resolve_components({directory, {name}}, blocking, link_count);
}

Result<LocationPointer> pin_child(const LocationPointer& directory, std::string_view name,
                                  Blocking blocking) {
  if (!check_entry_name(name)) return make_not_found_error(name);
  return pin_component(directory, std::string(name), blocking);
}

Result<std::string> read_confined_target(const Location& link, Blocking blocking) {
  const Result<LinkTarget> target = read_target(link, blocking);
  if (!target) return forward_error(target);
  const std::vector<std::filesystem::path>& components = target->components;
  const auto descent = std::find(components.rbegin(), components.rend(), "..").base();
  int link_count = 0;
  const Result<LocationPointer> base =
      resolve_components({target->start, {components.begin(), descent}}, blocking, link_count);
  if (!base) return forward_error(base);
  std::filesystem::path path =
      format_path_in_export(**base).lexically_relative(format_path_in_export(*link.parent));
  if (path == "." && descent != components.end() && !descent->empty()) path.clear();
  for (const std::filesystem::path& component : std::span(descent, components.end())) path /= component;
  return path.native();
}

}  // namespace tgfs
