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

// Resolves one name and the links behind it.
class Resolver {
 public:
  explicit Resolver(Blocking blocking) : blocking_(blocking) {}

  Result<LocationPointer> resolve_component(const LocationPointer& directory, const std::string& name) {
    if (!directory->inode) return make_not_found_error(directory->name);
    if (!directory->is_directory()) return make_error(ENOTDIR, "'{}' is not a directory", directory->name);
    if (name.empty() || name == ".") return directory;
    if (name == "..")
      return directory->parent ? Result<LocationPointer>(directory->parent) : make_escape_error();
    const Result<InodePointer> inode = directory->inode->pin_child(name, blocking_);
    if (!inode && inode.error().code != ENOENT) return forward_error(inode);
    if (inode && S_ISLNK((*inode)->get_status().st_mode)) return resolve_link(directory, **inode);
    return std::make_shared<const Location>(Location{directory, name, inode.value_or(nullptr)});
  }

 private:
  Result<LocationPointer> resolve_link(LocationPointer directory, const Inode& link) {
    if (blocking_ == Blocking::kForbidden) return make_would_block_error();
    if (++link_count_ > kMaxLinkCount)
      return make_error(ELOOP, "more than {} levels of symbolic links", kMaxLinkCount);
    std::string text(PATH_MAX, '\0');
    const ssize_t size = readlinkat(link.get_descriptor(), "", text.data(), text.size());
    if (size < 0) return make_system_error("readlink");
    const std::filesystem::path target = text.substr(0, size);
    auto component = target.begin();
    if (target.is_absolute()) {
      while (directory->parent) directory = directory->parent;
      const std::filesystem::path root = std::filesystem::path(directory->name).lexically_normal();
      const auto difference = std::mismatch(root.begin(), root.end(), target.begin(), target.end());
      if (difference.first != root.end() && !difference.first->empty()) return make_escape_error();
      component = difference.second;
    }
    Result<LocationPointer> location = std::move(directory);
    for (; location && component != target.end(); ++component)
      location = resolve_component(*location, *component);
    return location;
  }

  const Blocking blocking_;
  int link_count_ = 0;
};

}  // namespace

Result<LocationPointer> resolve_root(const std::string& directory, Blocking blocking) {
  Result<InodePointer> inode = Inode::pin_path(AT_FDCWD, directory, O_DIRECTORY, blocking);
  if (!inode) return forward_error(inode);
  return std::make_shared<const Location>(Location{nullptr, directory, std::move(*inode)});
}

Result<LocationPointer> resolve_child(const LocationPointer& directory, std::string_view name,
                                      Blocking blocking) {
  if (!check_entry_name(name)) return make_not_found_error(name);
  return Resolver(blocking).resolve_component(directory, std::string(name));
}

}  // namespace tgfs
