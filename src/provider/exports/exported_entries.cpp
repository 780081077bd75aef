#include "provider/exports/exported_entries.h"

#include <dirent.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/common/memory_budget.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/pinned_file.h"

namespace tgfs {
namespace {

using Listing = std::vector<DirectoryEntry>;

struct TreeSettings {
  std::string node_name;
  FileFactory make_file = nullptr;
  bool keeps_links = false;
  bool is_writable = false;
  bool allows_mount_unlink = false;
  std::string root_path;  // As in FileLookup.
  std::string directory_path;
  std::vector<LocationPointer> ancestors;  // Along the path.
  std::string link_name;                   // The last of them that is a symbolic link.

  bool is_followed() const { return make_file == make_followed_file; }
};

uint64_t find_device_id(const Location& location) {
  if (location.inode) return location.inode->get_status().st_dev;
  return location.parent ? find_device_id(*location.parent) : 0;
}

// A link that is not followed. It is an entry, so that a group names it as a failed member.
class RefusedLink final : public Entry {
 public:
  explicit RefusedLink(Error error) : error_(std::move(error)) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  Result<EntryPointer> find_child(std::string_view /*name*/, Blocking /*blocking*/) override {
    return tl::unexpected(error_);
  }
  Result<Bytes> read(const ByteRange& /*range*/, Blocking /*blocking*/) override {
    return tl::unexpected(error_);
  }
  Status write(const WriteRequest& /*request*/, Blocking /*blocking*/) override {
    return tl::unexpected(error_);
  }

 private:
  const Error error_;
};

constexpr Attributes kLinkAttributes{FileType::kLink, false};

class SymbolicLink final : public Entry {
 public:
  explicit SymbolicLink(FileVersion version) : version_(std::move(version)) {}

  Attributes get_attributes() const override { return kLinkAttributes; }
  std::optional<uint64_t> get_size() const override { return version_.link_target.size(); }
  std::optional<FileVersion> get_version() const override { return version_; }

 private:
  const FileVersion version_;
};

Result<EntryPointer> make_symbolic_link(const Location& link, Blocking blocking) {
  const Result<std::string> target = read_confined_target(link, blocking);
  const int code = target ? 0 : target.error().code;
  if (!target && code != EXDEV && code != ELOOP && code != ENOENT && code != ENOTDIR)
    return forward_error(target);
  FileVersion version = link.inode->make_version(link.inode->get_status());
  version.link_target = target.value_or("");
  return std::make_shared<SymbolicLink>(std::move(version));
}

class ExportedDirectory final : public Entry {
 public:
  ExportedDirectory(TreeSettings settings, LocationPointer location)
      : settings_(std::move(settings)), location_(std::move(location)) {}

  uint64_t get_device_id() const override { return find_device_id(*location_); }
  Attributes get_attributes() const override { return {FileType::kDirectory, settings_.is_writable}; }

  std::optional<FileVersion> get_version() const override {
    const InodePointer& inode = location_->inode;
    return inode ? std::optional(inode->make_version(inode->get_status())) : std::nullopt;
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    return look_up_child(name, /*may_be_missing=*/false, blocking);
  }

  Result<EntryPointer> prepare_child(std::string_view name, Blocking blocking) override {
    return look_up_child(name, /*may_be_missing=*/true, blocking);
  }

  Result<EntryPointer> prepare_directory(std::string_view name, Blocking blocking) override {
    Result<EntryPointer> child = find_child(name, blocking);
    if (child || child.error().code != ENOENT || !settings_.is_followed() || !check_entry_name(name))
      return child;
    return make_directory(name, make_missing_location(name));
  }

  Result<EntryPointer> prepare_name(std::string_view name, bool is_last, Blocking blocking) override {
    if (const Status status = check_entry_name(name); !status) return forward_error(status);
    if (!is_last) {
      Result<EntryPointer> child = find_child(name, blocking);
      const bool is_missing = child ? (*child)->get_attributes().type != FileType::kDirectory
                                    : child.error().code == ENOENT || child.error().code == ENOTDIR;
      return is_missing ? make_directory(name, make_missing_location(name)) : child;
    }
    const Result<LocationPointer> target =
        location_->inode ? pin_child(location_, name, blocking) : make_missing_location(name);
    if (!target) return forward_error(target);
    return make_name_entry({settings_.node_name,
                            settings_.is_writable,
                            location_,
                            std::string(name),
                            *target,
                            {},
                            {},
                            settings_.link_name,
                            settings_.allows_mount_unlink},
                           settings_.ancestors);
  }

  Result<Listing> list_children(Blocking blocking) override {
    if (!location_->inode) return make_not_found_error(location_->name);
    if (is_cycle())
      return make_error(ELOOP, "a symbolic link leads back to the directory '{}'", location_->name);
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    FileDescriptor descriptor(
        openat(location_->inode->get_descriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(descriptor ? fdopendir(descriptor.get()) : nullptr,
                                                        closedir);
    if (!directory) return make_system_error(location_->name);
    descriptor.release();
    const Attributes file_attributes =
        settings_
            .make_file({.is_writable = settings_.is_writable,
                        .target = std::make_shared<Location>(Location{location_})})
            ->get_attributes();
    Listing listing;
    for (MemoryReservation memory(get_process_budget());;) {
      errno = 0;
      const dirent* item = readdir(directory.get());
      if (item == nullptr && errno != 0) return make_system_error(location_->name);
      if (item == nullptr) break;
      // A vector that grows holds its elements twice.
      if (const Status status = memory.grow(2 * sizeof(DirectoryEntry) + std::strlen(item->d_name)); !status)
        return forward_error(status);
      if (item->d_type == DT_REG) {
        listing.push_back({item->d_name, file_attributes});
      } else if (item->d_type == DT_DIR) {
        if (check_entry_name(item->d_name)) listing.push_back({item->d_name, get_attributes()});
      } else if (item->d_type == DT_LNK && settings_.keeps_links) {
        listing.push_back({item->d_name, kLinkAttributes});
      } else if (const Result<EntryPointer> child = find_child(item->d_name, blocking)) {
        listing.push_back({item->d_name, (*child)->get_attributes()});
      } else if (child.error().code != ENOENT && child.error().code != ENOTDIR) {
        listing.push_back({item->d_name, file_attributes});  // A group names it with the error.
      }
    }
    sort_listing(listing);
    return listing;
  }

 private:
  // Whether a link has led back to a directory of the path. A traversal that listed it would never end.
  bool is_cycle() const {
    const struct stat& status = location_->inode->get_status();
    return !settings_.link_name.empty() &&
           std::ranges::any_of(settings_.ancestors, [&](const LocationPointer& location) {
             const InodePointer& ancestor = location->inode;
             return ancestor && ancestor->get_status().st_dev == status.st_dev &&
                    ancestor->get_status().st_ino == status.st_ino;
           });
  }

  Result<EntryPointer> look_up_child(std::string_view name, bool may_be_missing, Blocking blocking) const {
    const auto resolve_name = settings_.keeps_links ? pin_child : resolve_child;
    const auto look_up_once = [&]() -> Result<EntryPointer> {
      Result<LocationPointer> target = location_->inode || !check_entry_name(name)
                                           ? resolve_name(location_, name, blocking)
                                           : make_missing_location(name);
      // A link can lead into a directory that has yet to appear.
      if (!target && target.error().code == ENOENT && settings_.is_followed() && check_entry_name(name))
        target = make_missing_location(name);
      if (target && !(*target)->inode && !may_be_missing) return make_not_found_error(name);
      return target && (*target)->is_link() ? make_symbolic_link(**target, blocking)
                                            : make_child(name, target);
    };
    const uint64_t replacement_count = get_replacement_count();
    Result<EntryPointer> child = look_up_once();
    if (replacement_count != get_replacement_count()) child = look_up_once();
    return child;
  }

  Result<EntryPointer> make_child(std::string_view name, const Result<LocationPointer>& target) const {
    if (!target) {
      if (target.error().code != EXDEV && target.error().code != ELOOP) return forward_error(target);
      return std::make_shared<RefusedLink>(
          Error{target.error().code == EXDEV ? EACCES : ELOOP, target.error().message});
    }
    if ((*target)->is_directory()) return make_directory(name, *target);
    return settings_.make_file({settings_.node_name,
                                settings_.is_writable,
                                location_,
                                std::string(name),
                                *target,
                                settings_.root_path,
                                settings_.directory_path,
                                {},
                                settings_.allows_mount_unlink});
  }

  Result<EntryPointer> make_directory(std::string_view name, LocationPointer location) const {
    TreeSettings settings = settings_;
    settings.ancestors.push_back(location_);
    if (location->parent != location_ || location->name != name) settings.link_name = name;
    if (settings.is_followed() && settings.directory_path.append("/").append(name).size() > PATH_MAX)
      return make_error(ENAMETOOLONG, "the path of a followed file takes at most {} bytes", PATH_MAX);
    return std::make_shared<ExportedDirectory>(std::move(settings), std::move(location));
  }

  LocationPointer make_missing_location(std::string_view name) const {
    return std::make_shared<const Location>(Location{location_, std::string(name), nullptr});
  }

  const TreeSettings settings_;
  const LocationPointer location_;
};

class ExportsDirectory final : public Directory {
 public:
  ExportsDirectory(TreeSettings settings, std::span<const Export> exports)
      : settings_(std::move(settings)), exports_(exports.begin(), exports.end()) {
    for (Export& exported : exports_)
      exported.directory = expand_placeholder(exported.directory, "{node}", settings_.node_name);
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    return look_up_export(name, /*may_be_missing=*/false, blocking);
  }

  Result<EntryPointer> prepare_directory(std::string_view name, Blocking blocking) override {
    return look_up_export(name, /*may_be_missing=*/settings_.is_followed(), blocking);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override {
    Listing listing;
    for (const Export& exported : exports_)
      listing.push_back({exported.name, {FileType::kDirectory, exported.is_writable}});
    sort_listing(listing);
    return listing;
  }

 private:
  Result<EntryPointer> look_up_export(std::string_view name, bool may_be_missing, Blocking blocking) const {
    const auto exported = std::ranges::find(exports_, name, &Export::name);
    if (exported == exports_.end()) return make_error(ENOENT, "no export is named '{}'", name);
    Result<LocationPointer> root = resolve_root(exported->directory, blocking);
    if (!root && root.error().code == ENOENT && may_be_missing)
      root = std::make_shared<const Location>(Location{nullptr, exported->directory, nullptr});
    if (!root) return forward_error(root);
    TreeSettings settings = settings_;
    settings.is_writable = exported->is_writable;
    settings.allows_mount_unlink = exported->allows_mount_unlink;
    if (settings.is_followed()) settings.root_path = exported->directory;
    return std::make_shared<ExportedDirectory>(std::move(settings), std::move(*root));
  }

  const TreeSettings settings_;
  std::vector<Export> exports_;
};

}  // namespace

uint64_t ExportedEntry::get_device_id() const { return lookup_.target ? find_device_id(*lookup_.target) : 0; }

uint64_t ExportedEntry::get_ordering_key() const {
  constexpr uint64_t kFileKeyBit = uint64_t{1} << 63;  // Keeps these keys apart from those of processes.
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t directory_hash = 0;
  if (const InodePointer& directory = lookup_.target->parent->inode) {
    directory_hash =
        (directory->get_status().st_dev * kMultiplier + directory->get_status().st_ino) * kMultiplier;
  } else {
    directory_hash = std::hash<std::string>()(lookup_.root_path + lookup_.directory_path);
  }
  return (directory_hash ^ std::hash<std::string>()(lookup_.target->name)) | kFileKeyBit;
}

EntryPointer make_exports_directory(const std::string& node_name, std::span<const Export> exports,
                                    FileFactory make_file) {
  return std::make_shared<ExportsDirectory>(TreeSettings{node_name, make_file}, exports);
}

EntryPointer make_links_directory(const std::string& node_name, std::span<const Export> exports) {
  return std::make_shared<ExportsDirectory>(TreeSettings{node_name, make_regular_file, /*keeps_links=*/true},
                                            exports);
}

tl::unexpected<Error> make_read_only_error() {
  return make_error(EROFS, "the export is read-only; --export NAME=DIR:rw makes it writable");
}

}  // namespace tgfs
