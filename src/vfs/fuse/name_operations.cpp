// mkdir, symlink, rmdir, unlink and rename.
#include <absl/strings/str_replace.h>

#include <cstdio>

#include "base/common/event_log.h"
#include "vfs/fuse/request.h"

namespace tgfs::fuse {
namespace {

// `on_changed` answers the request.
void change_name(fuse_req_t request, const Inode& parent, const std::string& path, NameChange change,
                 const std::function<void()>& on_changed) {
  get_state(request).sources.forget_link(fuse_req_ctx(request)->pid);
  change.expected_directory_number = find_inode_number(parent);
  const Callback<void> reply = make_callback<void>(request, OnInterrupt::kContinue, on_changed);
  get_state(request).file_system.change_name(path, change, fuse_req_ctx(request)->pid,
                                             [reply](Status status) {
                                               // After EXDEV, mv removes the destination, which may be the
                                               // source by another path, and then copies.
                                               if (!status && status.error().code == EXDEV)
                                                 status.error().code = EPERM;
                                               reply(status);
                                             });
}

// `rm -r groups/NAME` means the group, and not the files of its members.
Status check_listed_member(std::string_view path) {
  if (!path.starts_with("/groups/") || has_selector(path) || client_protocol::is_named_group_path(path))
    return {};
  return make_error(EPERM, "a removal below a named group needs a selector");
}

// Answers the request if it returns false.
bool allow_removal(fuse_req_t request, const std::string& path) {
  ThreadSources& sources = get_state(request).sources;
  const pid_t thread = fuse_req_ctx(request)->pid;
  const Status status = has_selector(path) ? sources.check_removal(thread, path) : check_listed_member(path);
  if (status) {
    sources.forget_lookup(thread);
    return true;
  }
  log_event("refused to remove or rename {:.512}: {}", path, status.error().message);
  reply_status(request, status);
  return false;
}

// A group shows a directory that any member has, so the others get it as a parent.
void make_directory(fuse_req_t request, const InodePointer& parent, const char* name, mode_t mode) {
  const std::string path = parent->get_child_path(name);
  change_name(request, *parent, path,
              {.action = NameAction::kMakeDirectory,
               .permissions = mode & ALLPERMS,
               .makes_parents = has_selector(path)},
              [=] {
                reply_entry(request, parent, path, {{{FileType::kDirectory, true}}});
              });
}

// The inverse of what readlink shows.
std::string unescape_link_target(const std::string& target) {
  return absl::StrReplaceAll('/' + target, {{"/@@", "/@"}}).substr(1);
}

void make_link(fuse_req_t request, const InodePointer& parent, const char* name, const char* target) {
  const std::string path = parent->get_child_path(name);
  change_name(request, *parent, path,
              {.action = NameAction::kMakeLink, .link_target = unescape_link_target(target)}, [=] {
                if (has_selector(path))
                  get_state(request).sources.record_link(fuse_req_ctx(request)->pid, path);
                reply_entry(request, parent, path, {{{FileType::kLink, false}}});
              });
}

void remove_directory(fuse_req_t request, const InodePointer& parent, const char* name) {
  const std::string path = parent->get_child_path(name);
  if (const Status status = check_listed_member(path); !status) return reply_status(request, status);
  change_name(request, *parent, path, {.action = NameAction::kRemoveDirectory}, [=] {
    get_state(request).inodes.unlink_directory(path);
    fuse_reply_err(request, 0);
  });
}

void unlink_file(fuse_req_t request, const InodePointer& parent, const char* name) {
  const std::string path = parent->get_child_path(name);
  if (!allow_removal(request, path)) return;
  const uint64_t undo_id =
      has_selector(path) ? get_state(request).sources.record_unlink(fuse_req_ctx(request)->pid, path) : 0;
  change_name(request, *parent, path, {.action = NameAction::kUnlink, .undo_id = undo_id},
              [request] { fuse_reply_err(request, 0); });
}

void rename_entry(fuse_req_t request, const InodePointer& parent, const char* name, fuse_ino_t new_parent_id,
                  const char* new_name, unsigned flags) {
  InodeTable& inodes = get_state(request).inodes;
  if (!inodes.contains(new_parent_id)) return reply_status(request, make_error(ESTALE, ""));
  if ((flags & ~RENAME_NOREPLACE) != 0) return reply_status(request, make_error(EINVAL, ""));
  const InodePointer new_parent = inodes.get_inode(new_parent_id);
  const std::string source = parent->get_child_path(name);
  const std::string destination = new_parent->get_child_path(new_name);
  Result<NameChange> change = client_protocol::make_rename(source, destination);
  if (!change) {
    log_event("refused a rename: {}", change.error().message);
    return reply_status(request, make_error(EPERM, ""));
  }
  if (!allow_removal(request, source) || !allow_removal(request, destination)) return;
  change->may_replace = flags == 0;
  change->has_tool_checks = has_selector(source);  // A group shows mv no link and no inode number.
  change_name(request, *parent, source, *change, [=] {
    get_state(request).inodes.rename_inodes(source, destination, new_parent);
    fuse_reply_err(request, 0);
  });
}

}  // namespace

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.mkdir = pass_inode<make_directory>;
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent_id, const char* name) {
    pass_inode<make_link>(request, parent_id, name, target);
  };
  operations.rmdir = pass_inode<remove_directory>;
  operations.unlink = pass_inode<unlink_file>;
  operations.rename = pass_inode<rename_entry>;
}

}  // namespace tgfs::fuse
