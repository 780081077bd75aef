// A change of one name in an exported directory. docs/file-writes.md has the contract.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

enum class NameAction : uint8_t {
  kMakeDirectory,
  kMakeLink,
  kRemoveDirectory,
  kUnlink,
  kRemoveTree,  // As `rm -r`. It follows no symbolic link.
  kRename,
  kSetPermissions,
};

// The data of a client's write to a file that it has opened with kNameFlag.
struct NameChange {
  NameAction action = NameAction::kUnlink;
  uint32_t permissions = 0777;              // The node server's umask reduces those of a new directory.
  uint32_t kept_permissions = 0;            // The mask of the old bits that kSetPermissions keeps.
  uint32_t kept_directory_permissions = 0;  // It keeps these too for a directory.
  // kSetPermissions fails for a file that has neither these nor the new ones.
  std::optional<uint32_t> expected_permissions;
  bool makes_parents = false;
  bool may_be_needless =
      false;                   // Succeeds even if no member has anything to do, as `mkdir -p` and `rm -f` do.
  bool may_replace = true;     // For kRename.
  bool replaces_name = false;  // kMakeLink then replaces a file or a link, atomically.
  bool needs_directory = false;  // The path ends with a slash.
  bool needs_absence = false;    // kMakeDirectory fails on each member that had the name at the open.
  // Refuses what `cp` and `mv` do not do: a directory over a link, a file over itself, and over a link to a
  // directory.
  bool has_tool_checks = false;
  // A change through a descriptor fails with ESTALE if the name, or its directory, has another inode by now.
  std::optional<uint64_t> expected_inode_number;
  std::optional<uint64_t> expected_directory_number;
  // The destination of kRename is `destination`, from `ascent_count` levels above the name's directory.
  uint32_t ascent_count = 0;
  std::vector<std::string> destination;
  std::string link_target;
  // A program on the mount takes a group's symbolic link for its target, and gets no report. So its change
  // follows no link, and without an explicit quorum it starts only if every member can apply it.
  bool is_on_mount = false;
  uint64_t undo_id = 0;  // Unless 0, kUnlink keeps a copy of a small file. See removed_files.h.

  TGFS_FIELDS(action, permissions, kept_permissions, kept_directory_permissions, expected_permissions,
              makes_parents, may_be_needless, may_replace, replaces_name, needs_directory, needs_absence,
              has_tool_checks, expected_inode_number, expected_directory_number, ascent_count, destination,
              link_target, is_on_mount, undo_id)
};

// The data of the front end's write to each member.
struct NameCommand {
  enum class Phase : uint8_t {
    kApply,
    kCheck,   // Fails as far as kApply can be predicted to, and has no effect.
    kCancel,  // As kCheck, and then fails with ECANCELED.
    kAudit,   // Follows kApply, and fails with EALREADY if that has had an effect on this member.
  };

  NameChange change;
  Phase phase = Phase::kApply;
  // A member succeeds if it has nothing to do: it has the directory to make, or lacks the name to remove or
  // chmod.
  bool accepts_no_work = false;
  // Random, or 0 for a single member. Members may share a directory, so each changes only the inode that its
  // open has found, while it holds the lock of this ID.
  uint64_t group_change_id = 0;

  TGFS_FIELDS(change, phase, accepts_no_work, group_change_id)
};

}  // namespace tgfs
