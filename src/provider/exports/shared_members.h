// Coordinates the members of a group that are one file, or one name in one directory. Device and inode
// numbers identify nothing across hosts, so they meet at lock files whose names derive from a random
// `change_id`. Where a directory takes no lock file, each member acts as if it were alone. Every call may
// block, except destructors.
#pragma once

#include "provider/exports/location.h"
#include "provider/exports/temporary_name.h"

namespace tgfs {

// The number of the lock file for `name`.
inline uint64_t compute_lock_number(uint64_t change_id, const std::string& name) {
  return change_id ^ std::hash<std::string>()(name);
}

// Excludes the other members for longer than one request.
class MemberClaim {
 public:
  MemberClaim() = default;
  MemberClaim(const MemberClaim&) = delete;
  MemberClaim& operator=(const MemberClaim&) = delete;
  ~MemberClaim();

  // These two return false if another member has the claim.
  bool claim_lock_file(const InodePointer& directory, uint64_t number);
  // `inode` is the file at `location`.
  bool claim_file(const Location& location, const Inode& inode, uint64_t change_id);
  void release_claim();

 private:
  std::unique_ptr<TemporaryName> lock_file_;
  FileDescriptor socket_;
};

// On a file system that hosts may share, concurrent commits would take each other's bytes for a job's
// appends. So the first member gets the returned lock, and the others return null once it is gone, and then
// find the content. After `request.turn_timeout` they return anyway, to finish the commit of a member that
// was lost.
std::unique_ptr<TemporaryName> wait_for_commit_turn(const Location& location, const Inode& inode,
                                                    const WriteRequest& request);

}  // namespace tgfs
