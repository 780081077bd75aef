// An open file whose members are on the nodes: a group file, or one ordinary file.
#pragma once

#include "protocol/overlay/layout.h"
#include "vfs/namespace/scoped_group.h"

namespace tgfs {

struct MemberFileTraits {
  int flags = 0;          // Those of open(2).
  bool is_group = false;  // Reads return a rendered result instead of the only member's bytes.
  PathKind kind = PathKind::kUnknown;
  bool may_create = true;  // False if O_CREAT must not add members.
  bool has_explicit_quorum = false;
  bool is_followed = false;              // The members are files of `follow/`.
  bool is_uploaded = false;              // They are files of `upload/`, which stage their own content.
  bool has_events = false;               // They are the `events` of processes.
  std::optional<uint64_t> write_offset;  // The option `offset`.
  std::optional<Error> pin_error;        // In a named group, why a member's file was not opened.
  uint64_t name_hash = 0;                // Of the last component of a real file's path.

  TGFS_FIELDS(flags, is_group, kind, may_create, has_explicit_quorum, is_followed, is_uploaded, has_events,
              write_offset, pin_error, name_hash)
};

OpenMode get_open_mode(const MemberFileTraits& traits);

// Returns the traits of the file at the distributed path `path`. Only for a single file of a view does it ask
// a node, which knows whether the file is real.
void resolve_file_traits(GroupService& service, const Path& path, int flags, bool is_group,
                         Callback<MemberFileTraits> on_done);

// Returns the error of the first member that is not `ok` in the partial `report`.
Error get_member_error(const Report& report);

OpenFilePointer create_member_file(ScopedGroup group, MemberFileTraits traits);
// Takes the result of OpenFile::save_checkpoint, and the options of the file's path.
Result<OpenFilePointer> restore_member_file(const std::shared_ptr<FileContext>& context,
                                            const GroupOptions& options, std::string_view checkpoint);

}  // namespace tgfs
