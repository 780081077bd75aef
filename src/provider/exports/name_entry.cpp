// A name in an exported directory, which each write creates, removes or changes.
#include <sys/syscall.h>

#include <thread>

#include "base/common/name_change.h"
#include "provider/entry/basic_entries.h"
#include "provider/exports/directory_removal.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/removed_files.h"
#include "provider/exports/shared_members.h"
#include "provider/exports/staged_file.h"
#include "provider/exports/writable_inode.h"

namespace tgfs {
namespace {

constexpr Duration kMaxLockRetryDelay = std::chrono::milliseconds(50);

Status check_call(long result, std::string_view name) {
  return result == 0 ? Status() : make_system_error(name);
}

tl::unexpected<Error> make_link_error(std::string_view name) {
  return make_error(ELOOP,
                    "'{}' is a symbolic link, which a group on the mount shows as its target; use `tgfs rm`, "
                    "`tgfs mv` or `tgfs chmod`",
                    name);
}

Status check_writable(const Location& directory) {
  return check_call(faccessat(directory.inode->get_descriptor(), ".", W_OK | X_OK, 0),
                    "the parent directory");
}

bool has_inode_number(const InodePointer& inode, uint64_t number) {
  return inode && inode->make_version(inode->get_status()).inode_number == number;
}

// A FUSE file system that works with paths gives the successive files of a name one file handle.
bool is_same_inode(const InodePointer& inode, const InodePointer& other) {
  return inode && other && inode->is_same_file(*other) &&
         has_inode_number(inode, other->make_version(other->get_status()).inode_number);
}

// One command on one member. Each method returns the error that it can predict before it has any effect.
class NameOperation {
 public:
  NameOperation(const WriteRequest& request, const NameCommand& command, const FileLookup& lookup,
                std::vector<LocationPointer> directories, MemberClaim& claim)
      : request_(request),
        command_(command),
        change_(command.change),
        lookup_(lookup),
        directories_(std::move(directories)),
        claim_(claim) {}

  // `opened_inode` is what had the name at the open.
  Status run_command(InodePointer opened_inode) {
    opened_inode_ = std::move(opened_inode);
    if (change_.is_on_mount && change_.action == NameAction::kUnlink && !lookup_.allows_mount_unlink)
      return make_error(EPERM,
                        "unlink on the mount needs --export NAME=DIR:rw,unlink, because `install` and `mv` "
                        "would remove a source that is '{}' by another path; or use `tgfs rm`",
                        lookup_.name);
    if (change_.is_on_mount && !lookup_.link_name.empty()) return make_link_error(lookup_.link_name);
    const Result<LocationPointer> directory = find_directory(directories_.back());
    if (!directory) return report_missing_directory(directory.error());
    if (Status status = pin_name(*directory).and_then([this] { return check_expectations(); }); !status)
      return status;
    if (change_.action == NameAction::kMakeDirectory) return make_directory();
    if (change_.action == NameAction::kMakeLink) return make_link();
    if (change_.action == NameAction::kSetPermissions) return change_source();
    if (Status status = lock_name(); !status || !claim_change()) return status;
    Status status = change_source();
    if (!status) claim_.release_claim();
    return status;
  }

  bool has_effect() const { return has_effect_; }

 private:
  Status change_source() {
    if (change_.action == NameAction::kRename) return rename_entry();
    if (!has_source()) return report_no_work(make_not_found_error(lookup_.name));
    return change_.action == NameAction::kSetPermissions ? set_permissions() : remove_entry();
  }

  Status pin_name(const LocationPointer& directory) {
    return pin_child(directory, lookup_.name, Blocking::kAllowed).map([this](LocationPointer location) {
      location_ = std::move(location);
    });
  }

  Status check_expectations() const {
    if (change_.expected_directory_number &&
        !has_inode_number(location_->parent->inode, *change_.expected_directory_number))
      return make_error(ESTALE, "another directory has taken the name '{}'", location_->parent->name);
    if (change_.expected_inode_number && !has_inode_number(location_->inode, *change_.expected_inode_number))
      return make_error(ESTALE, "the open file has lost the name '{}'", lookup_.name);
    if (change_.needs_directory && location_->inode && !location_->is_directory())
      return make_error(ENOTDIR, "'{}' is not a directory", lookup_.name);
    return {};
  }

  // Whether the name has the file to change. In a group, a later file of that name may follow another
  // member's change.
  bool has_source() const {
    return location_->inode &&
           (command_.group_change_id == 0 || change_.action == NameAction::kSetPermissions ||
            is_same_inode(location_->inode, opened_inode_));
  }

  // Linux has no removal or rename on condition of an inode, so the members that share a directory take
  // turns. A directory that takes no lock file, as on a full disk, is changed without one.
  Status lock_name() {
    const LocationPointer directory = location_->parent;
    const uint64_t lock_number = compute_lock_number(command_.group_change_id, lookup_.name);
    Duration delay = std::chrono::microseconds(200);
    for (; command_.group_change_id != 0 && !is_check() && has_source();
         delay = std::min(2 * delay, kMaxLockRetryDelay)) {
      if (Status status = request_.check_expiry(); !status) return status;
      auto lock = TemporaryName::create_lock(directory->inode, lock_number);
      const bool is_busy = !lock && lock.error().code == EEXIST;
      if (lock) lock_ = std::move(*lock);
      location_.reset();  // See remove_entry.
      if (is_busy) std::this_thread::sleep_for(delay);
      if (Status status = pin_name(directory); !status || !is_busy) return status;
    }
    return {};
  }

  // Returns false if another member has made the change. A FUSE file system that works with paths can give
  // the name's next file the same identity, so there a second lock file stays until all members have
  // finished.
  bool claim_change() {
    const InodePointer& directory = location_->parent->inode;
    if (command_.group_change_id == 0 || is_check() || !opened_inode_ || !directory->is_on_fuse())
      return true;
    const uint64_t number = compute_lock_number(~command_.group_change_id, lookup_.name);
    return lock_ && has_source() ? claim_.claim_lock_file(directory, number)
                                 : !TemporaryName::has_lock(*directory, number);
  }

  Status finish_change(const Location& directory) {
    has_effect_ = true;
    return sync_directory(*directory.inode);
  }

  bool is_check() const { return command_.phase != NameCommand::Phase::kApply; }
  int get_directory_descriptor() const { return location_->parent->inode->get_descriptor(); }
  Status report_no_work(Status error) const { return command_.accepts_no_work ? Status() : std::move(error); }

  Status report_missing_directory(const Error& error) const {
    if (error.code == ENOENT && change_.makes_parents && is_check()) return {};
    const bool needs_name = change_.action != NameAction::kMakeDirectory &&
                            change_.action != NameAction::kMakeLink && change_.action != NameAction::kRename;
    const bool is_absent = error.code == ENOENT || error.code == ENOTDIR;
    return needs_name && is_absent ? report_no_work(tl::unexpected(error)) : tl::unexpected(error);
  }

  // Returns what `name` leads to, which may be missing.
  Result<LocationPointer> follow_name(const LocationPointer& directory, const std::string& name) const {
    Result<LocationPointer> location = pin_child(directory, name, Blocking::kAllowed);
    if (!location || !(*location)->is_link()) return location;
    if (change_.is_on_mount) return make_link_error(name);
    return resolve_child(directory, name, Blocking::kAllowed).map_error([](Error error) {
      return Error{error.code == EXDEV ? EACCES : error.code, std::move(error.message)};
    });
  }

  Result<LocationPointer> enter_directory(const LocationPointer& parent, const std::string& name) const {
    Result<LocationPointer> location = follow_name(parent, name);
    if (!location || (*location)->is_directory()) return location;
    if (!(*location)->inode) return make_not_found_error(name);
    return make_error(ENOTDIR, "'{}' is not a directory", name);
  }

  // A directory that the open has found stays pinned. One that it has not is looked up again, or made.
  Result<LocationPointer> find_directory(const LocationPointer& location) const {
    if (location->inode) return location;
    const Result<LocationPointer> parent = find_directory(location->parent);
    if (!parent) return parent;
    if (change_.makes_parents && !is_check()) {
      if (const Status status = request_.check_expiry(); !status) return forward_error(status);
      if (mkdirat((*parent)->inode->get_descriptor(), location->name.c_str(), ACCESSPERMS) == 0) {
        if (const Status status = sync_directory(*(*parent)->inode); !status) return forward_error(status);
      } else if (errno != EEXIST) {
        return make_system_error(location->name);
      }
    }
    return enter_directory(*parent, location->name);
  }

  Status make_directory() {
    if (change_.needs_absence && opened_inode_) return make_error(EEXIST, "'{}' exists", lookup_.name);
    if (change_.has_tool_checks && location_->is_link())
      return make_error(ELOOP, "'{}' is a symbolic link, which a directory does not replace", lookup_.name);
    Status status = location_->inode ? make_error(EEXIST, "'{}' exists", lookup_.name)
                                     : check_writable(*location_->parent);
    if (status) status = request_.check_expiry();
    if (status && !is_check()) {
      status =
          check_call(mkdirat(get_directory_descriptor(), lookup_.name.c_str(), change_.permissions), "mkdir");
      if (status) return finish_change(*location_->parent);
    }
    const bool has_directory =
        !status && status.error().code == EEXIST && enter_directory(location_->parent, lookup_.name);
    return has_directory ? report_no_work(status) : status;
  }

  Status make_link() {
    Status status = location_->inode ? make_error(EEXIST, "'{}' exists", lookup_.name)
                                     : check_writable(*location_->parent);
    if (status) status = request_.check_expiry();
    if (status && !is_check()) {
      status =
          check_call(symlinkat(change_.link_target.c_str(), get_directory_descriptor(), lookup_.name.c_str()),
                     "symlink");
      if (status) return finish_change(*location_->parent);
    }
    if (status || status.error().code != EEXIST) return status;
    std::string target(change_.link_target.size() + 1, '\0');
    const ssize_t size =
        readlinkat(get_directory_descriptor(), lookup_.name.c_str(), target.data(), target.size());
    if (size >= 0 && target.substr(0, size) == change_.link_target) return report_no_work(status);
    return change_.replaces_name ? replace_with_link() : status;
  }

  Status replace_with_link() {
    if (is_check()) return check_writable(*location_->parent);
    const auto name = TemporaryName::reserve_in(location_->parent->inode);
    if (!name) return forward_error(name);
    const int directory = get_directory_descriptor();
    return check_call(symlinkat(change_.link_target.c_str(), directory, (*name)->get_text()), "symlink")
        .and_then([this] { return request_.check_expiry(); })
        .and_then([&] {
          return check_call(renameat(directory, (*name)->get_text(), directory, lookup_.name.c_str()),
                            lookup_.name);
        })
        .and_then([this] { return finish_change(*location_->parent); });
  }

  Status remove_entry() {
    const bool is_directory = location_->is_directory();
    const bool needs_directory = change_.action == NameAction::kRemoveDirectory;
    if (change_.action == NameAction::kUnlink && is_directory)
      return make_error(EISDIR, "'{}' is a directory", lookup_.name);
    if (needs_directory && !is_directory) return make_error(ENOTDIR, "'{}' is not a directory", lookup_.name);
    const LocationPointer directory = location_->parent;
    if (is_check())
      return check_writable(*directory).and_then([&] {
        return needs_directory ? check_empty(*location_) : Status();
      });
    if (change_.undo_id != 0) save_removed_file(change_.undo_id, *directory->inode, *location_->inode);
    // NFS would give a pinned file a temporary name instead.
    location_.reset();
    opened_inode_.reset();
    const int descriptor = directory->inode->get_descriptor();
    if (change_.action == NameAction::kRemoveTree) {
      const Status status = remove_tree(request_, descriptor, lookup_.name.c_str(), has_effect_);
      if (!has_effect_) return status;
      return status ? finish_change(*directory) : mark_unknown(status);
    }
    if (Status status = request_.check_expiry(); !status) return status;
    const int flags = needs_directory ? AT_REMOVEDIR : 0;
    const Status status = check_call(unlinkat(descriptor, lookup_.name.c_str(), flags), lookup_.name);
    if (status) return finish_change(*directory);
    return status.error().code == ENOENT ? report_no_work(status) : status;
  }

  Status set_permissions() const {
    const Result<LocationPointer> target = follow_name(location_->parent, lookup_.name);
    if (!target) return forward_error(target);
    if (!(*target)->inode)
      return make_error(ENOENT, "the target of the symbolic link '{}' is missing", lookup_.name);
    if (!(*target)->parent) return make_error(EPERM, "'{}' leads to the root of the export", lookup_.name);
    const struct stat& status = (*target)->inode->get_status();
    const mode_t old_permissions = status.st_mode & ALLPERMS;
    const mode_t kept_permissions =
        change_.kept_permissions | (S_ISDIR(status.st_mode) ? change_.kept_directory_permissions : 0);
    const mode_t permissions = (old_permissions & kept_permissions) | change_.permissions;
    if (old_permissions != permissions &&
        old_permissions != change_.expected_permissions.value_or(old_permissions)) {
      return make_error(EPERM,
                        "the mode is {:o}, and the mount has shown {:o} for the group; use `tgfs chmod`",
                        old_permissions, change_.expected_permissions.value_or(0));
    }
    if (!is_check())
      return request_.check_expiry().and_then([&] { return (*target)->inode->set_permissions(permissions); });
    return geteuid() == 0 || geteuid() == status.st_uid
               ? Status()
               : make_error(EPERM, "'{}' has another owner", lookup_.name);
  }

  Result<LocationPointer> find_destination() const {
    if (change_.ascent_count >= directories_.size() || change_.destination.empty())
      return make_error(EXDEV, "the destination is not in the export of '{}'", lookup_.name);
    Result<LocationPointer> directory =
        find_directory(directories_[directories_.size() - 1 - change_.ascent_count]);
    for (const std::string& name : std::span(change_.destination).first(change_.destination.size() - 1)) {
      if (directory) directory = enter_directory(*directory, name);
    }
    if (!directory) return directory;
    const std::string& name = change_.destination.back();
    return check_entry_name(name).and_then([&] { return pin_child(*directory, name, Blocking::kAllowed); });
  }

  // Whether another member that shares the directory has renamed the file since the open. A second rename
  // would replace it with whatever has taken its old name.
  bool is_renamed(const LocationPointer& directory, const std::string& name) const {
    const auto has_opened_inode = [this](const LocationPointer& parent, const std::string& child_name) {
      const Result<LocationPointer> child = pin_child(parent, child_name, Blocking::kAllowed);
      return child && is_same_inode((*child)->inode, opened_inode_);
    };
    return command_.accepts_no_work && opened_inode_ && has_opened_inode(directory, name) &&
           !has_opened_inode(location_->parent, lookup_.name);
  }

  Status check_replacement(const Location& destination) const {
    const auto source = resolve_child(location_->parent, lookup_.name, Blocking::kAllowed);
    if (location_->inode->is_same_file(*destination.inode) ||
        (source && (*source)->inode && (*source)->inode->is_same_file(*destination.inode)))
      return make_error(EINVAL, "'{}' and '{}' are the same file", lookup_.name, destination.name);
    const auto target = resolve_child(destination.parent, destination.name, Blocking::kAllowed);
    if (!target && target.error().code == EXDEV)
      return make_error(EACCES,
                        "the symbolic link '{}' leads out of the export; to replace it, remove it first",
                        destination.name);
    if (destination.is_link() && target && (*target)->is_directory())
      return make_error(EISDIR, "'{}' is a symbolic link to a directory", destination.name);
    return {};
  }

  Status check_rename(const Location& destination) const {
    if (!location_->inode) return make_not_found_error(lookup_.name);
    if (!has_source())
      return make_error(ESTALE, "another file has taken the name '{}' during the call", lookup_.name);
    if (destination.inode && !change_.may_replace) return make_error(EEXIST, "'{}' exists", destination.name);
    if (change_.has_tool_checks && destination.inode) {
      if (Status status = check_replacement(destination); !status) return status;
    }
    if (!is_check()) return {};
    if (destination.inode && destination.is_directory() != location_->is_directory()) {
      return destination.is_directory() ? make_error(EISDIR, "'{}' is a directory", destination.name)
                                        : make_error(ENOTDIR, "'{}' is not a directory", destination.name);
    }
    if (location_->parent->inode->get_status().st_dev != destination.parent->inode->get_status().st_dev)
      return make_error(EXDEV, "'{}' is on another file system", destination.name);
    const bool replaces_directory =
        destination.is_directory() && !destination.inode->is_same_file(*location_->inode);
    return check_writable(*location_->parent)
        .and_then([&] { return check_writable(*destination.parent); })
        .and_then([&] { return replaces_directory ? check_empty(destination) : Status(); });
  }

  Status rename_entry() {
    Result<LocationPointer> destination = find_destination();
    if (!destination) return forward_error(destination);
    const LocationPointer directory = (*destination)->parent;
    const std::string name = (*destination)->name;
    if (is_renamed(directory, name)) return {};
    Status status = check_rename(**destination);
    destination->reset();  // As in remove_entry.
    if (status && !is_check()) status = move_name(directory, name);
    return !status && status.error().code != EINPROGRESS && is_renamed(directory, name) ? Status() : status;
  }

  Status move_name(const LocationPointer& directory, const std::string& name) {
    const auto rename_with = [&](unsigned flags) {
      if (Status status = request_.check_expiry(); !status) return status;
      return check_call(syscall(SYS_renameat2, get_directory_descriptor(), lookup_.name.c_str(),
                                directory->inode->get_descriptor(), name.c_str(), flags),
                        "rename");
    };
    Status status = rename_with(change_.may_replace ? 0 : RENAME_NOREPLACE);
    if (!status && status.error().code == EINVAL && !change_.may_replace)
      status = rename_with(0);  // As on NFS.
    if (status && directory != location_->parent) status = finish_change(*location_->parent);
    return status ? finish_change(*directory) : status;
  }

  const WriteRequest& request_;
  const NameCommand& command_;
  const NameChange& change_;
  const FileLookup& lookup_;
  const std::vector<LocationPointer> directories_;  // Of the path, from the export's root.
  MemberClaim& claim_;
  InodePointer opened_inode_;
  LocationPointer location_;  // Of the name, now.
  std::unique_ptr<TemporaryName> lock_;
  bool has_effect_ = false;
};

class NameEntry final : public ExportedEntry {
 public:
  NameEntry(FileLookup lookup, std::vector<LocationPointer> directories, InodePointer inode)
      : ExportedEntry(std::move(lookup)),
        directories_(std::move(directories)),
        opened_inode_(std::move(inode)) {}

  // A read-only export fails each write with that cause.
  Attributes get_attributes() const override { return kWritableFileAttributes; }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_lookup().is_writable) return make_read_only_error();
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const Result<NameCommand> command = decode_value<NameCommand>(request.data);
    if (!command) return forward_error(command);
    const bool is_applied = command->phase == NameCommand::Phase::kApply;
    if (command->phase == NameCommand::Phase::kAudit) {
      claim_.release_claim();
      return has_effect_ ? make_error(EALREADY, "this member has made the change") : Status();
    }
    NameOperation operation(request, *command, get_lookup(), directories_, claim_);
    Status status = operation.run_command(is_applied ? std::move(opened_inode_) : opened_inode_);
    has_effect_ |= operation.has_effect();
    if (!status || command->phase != NameCommand::Phase::kCancel) return status;
    return make_error(ECANCELED, "not changed, because not every member can be");
  }

 private:
  const std::vector<LocationPointer> directories_;
  InodePointer opened_inode_;
  MemberClaim claim_;
  bool has_effect_ = false;
};

}  // namespace

EntryPointer make_name_entry(FileLookup lookup, std::vector<LocationPointer> ancestors) {
  ancestors.push_back(lookup.directory);
  InodePointer inode = lookup.target->inode;
  lookup.target = std::make_shared<const Location>(Location{lookup.directory, lookup.name, nullptr});
  return std::make_shared<NameEntry>(std::move(lookup), std::move(ancestors), std::move(inode));
}

}  // namespace tgfs
