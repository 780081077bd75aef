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
  uint32_t permissions = 0777;    // The node server's umask reduces those of a new directory.
  uint32_t kept_permissions = 0;  // The mask of the old bits that kSetPermissions keeps.
  // kSetPermissions fails for a file that has neither these nor the new ones.
  std::optional<uint32_t> expected_permissions;
  bool makes_parents = false;
  bool may_be_needless =
      false;                // Succeeds even if no member has anything to do, as `mkdir -p` and `rm -f` do.
  bool may_replace = true;  // For kRename.
  // The destination of kRename is `destination`, from `ascent_count` levels above the name's directory.
  uint32_t ascent_count = 0;
  std::vector<std::string> destination;
  std::string link_target;
  // A program on the mount takes a group's symbolic link for its target, and gets no report. So its change
  // follows no link, and without an explicit quorum it starts only if every member can apply it.
  bool is_on_mount = false;

  TGFS_FIELDS(action, permissions, kept_permissions, expected_permissions, makes_parents, may_be_needless,
              may_replace, ascent_count, destination, link_target, is_on_mount)
};

// The data of the front end's write to each member.
struct NameCommand {
  enum class Phase : uint8_t {
    kApply,
    kCheck,   // Fails as far as kApply can be predicted to, and has no effect.
    kCancel,  // As kCheck, and then fails with ECANCELED.
  };

  NameChange change;
  Phase phase = Phase::kApply;
  // A member succeeds if it has nothing to do: it has the directory to make, or lacks the name to remove or
  // chmod.
  bool accepts_no_work = false;

  TGFS_FIELDS(change, phase, accepts_no_work)
};

}  // namespace tgfs
