// The front end's operations on the distributed part of the namespace: `nodes/`, `jobs/` and `views/`.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <algorithm>
#include "base/common/daemon_info.h"
#include "base/common/file_types.h"
#include "base/common/job_survey.h"
#include "base/common/state_journal.h"
#include "base/common/stop_policy.h"
#include "base/common/undecided.h"
#include "base/common/write_tag.h"
#include "base/selectors/path.h"
#include "base/sets/listing.h"
#include "filter/filter.h"

namespace tgfs {

using GroupHandle = uint64_t;

// A front end keeps its predecessor's groups for this long. An idle library client restores its groups only
// at its next call.
inline constexpr Duration kInheritanceDuration = std::chrono::hours(1);

template <typename Value>
using Callback = std::function<void(Result<Value>)>;

// Returns a callback that keeps `memory` until it is destroyed.
template <typename Value>
Callback<Value> hold_reservation(SharedReservation memory, Callback<Value> on_done) {
  return [memory = std::move(memory), on_done = std::move(on_done)](Result<Value> result) {
    on_done(std::move(result));
  };
}

// The rendered result of a read, or the report of a write.
struct Report {
  uint64_t operation = 0;
  std::optional<Error> member_error;  // The first member's error, if any member is not `ok`.
  ChunkedContent content;
  Undecided undecided;  // By the open.
  uint64_t ok_count = 0;

  bool is_complete() const { return !member_error && undecided.empty(); }
};

struct EventResult {
  Report report;
  std::string cursor;     // The position after this result.
  bool is_quiet = false;  // It has neither an event nor a changed outcome.
};

struct FileContent {
  Bytes bytes;
  std::optional<Error> failure;  // Of a lookup of symbols on which `bytes` depend.
};

struct FileStatus {
  Attributes attributes;
  std::optional<uint64_t> size;  // Only for one real file.
  // Not empty for a file of a merged tree that a missing node may have too. The attributes are then those of
  // its directory of nodes.
  Undecided undecided;
  std::optional<FileVersion> version;   // Only for one real file.
  std::optional<uint32_t> permissions;  // Of a real file, or of any one of several.
};

// Returns the error for the use of such a `path` as one file.
inline tl::unexpected<Error> make_shared_file_error(const Path& path, const Undecided& undecided) {
  return make_error(EHOSTUNREACH, "a node without an answer may have '{0}' too, so use '{0}/@all'; {1}",
                    format_components(path), format_undecided(undecided));
}

// Returns the memory of the path `text` after parsing, with the copies that one call makes.
inline uint64_t estimate_path_bytes(std::string_view text) {
  const auto count = [text](char separator) -> uint64_t { return std::ranges::count(text, separator); };
  return 4 * text.size() + 64 * (count(',') + count('[')) + 512 * (1 + count('/') + count(':'));
}

// Returns the use of what an open file of `path` keeps in each daemon. A client that accumulates descriptors
// of `ctl` leaves other clients the memory for theirs.
inline MemoryUse choose_memory_use(const Path& path, OpenMode mode) {
  if ((mode != OpenMode::kWrite && mode != OpenMode::kCreate) ||
      std::ranges::count(path.components, std::string_view("ctl"), &PathComponent::text) == 0)
    return MemoryUse::kRead;
  return path.options.has_many_open_files ? MemoryUse::kLongLivedControl : MemoryUse::kAny;
}

// Single-threaded. Each callback runs exactly once, within the path's `timeout`, possibly before the call
// returns. A callback may call the service.
class GroupService {
 public:
  virtual ~GroupService() = default;

  // Returns the front end's budget. The caller counts its paths and the listings that it keeps.
  virtual const std::shared_ptr<MemoryBudget>& get_budget() = 0;

  // Without a match, these three calls give ENOENT only if every node that can have one has answered.
  // Returns EINVAL for bad options. Every call with a path does this itself, except `open_subgroup`, which
  // cannot wait for a plug-in.
  virtual void check_options(const GroupOptions& /*options*/, Callback<void> on_done) { on_done({}); }
  // For a path with selectors, returns the attributes of any one match. Bad options give EINVAL.
  virtual void stat_path(const Path& path, Callback<FileStatus> on_done) = 0;
  // For a path with selectors, returns the union over all matches. A leading `@` is not escaped.
  virtual void list_directory(const Path& path, Callback<Listing> on_done) = 0;

  // Lists the jobs of one node, and waits only briefly. A survey must confirm the guess.
  virtual void guess_jobs(Callback<Listing> on_done) = 0;

  // Fixes a membership. A path without a selector gives a group of one member.
  virtual void open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) = 0;
  // Opens files of the members of `parent`, which was opened with OpenMode::kDirectory. The first component
  // of `path` selects members by name, and the others are literal. The new handle shares the membership and
  // the order of operations of `parent`, and stays valid after `parent` is closed.
  virtual Result<GroupHandle> open_subgroup(GroupHandle parent, const Path& path, OpenMode mode) = 0;
  // Completes the open of a subgroup, which must stay open meanwhile: its nodes pin the files. Returns the
  // error of the first member whose file is not pinned. Without `is_group`, that is the error of the call.
  virtual void pin_files(GroupHandle subgroup, OpenMode mode, bool is_group,
                         Callback<std::optional<Error>> on_done) = 0;
  // As `stat_path` and `list_directory`, below the members of `parent`. `path` is as for `open_subgroup`, but
  // may have further selectors.
  virtual void stat_member_path(GroupHandle parent, const Path& path, Callback<FileStatus> on_done) = 0;
  virtual void list_member_directory(GroupHandle parent, const Path& path, Callback<Listing> on_done) = 0;
  // Returns whether the only writable files of the group are `ctl` files.
  virtual bool is_control_group(GroupHandle handle) = 0;
  // Lets later operations start without waiting for the issued reads of `handle`, whose client has gone.
  virtual void abandon_reads(GroupHandle handle) = 0;
  // Applies to the writes of `handle` from now on. No part of them starts from `*expiry` on, the earliest
  // time at which their caller may stop waiting. The caller changes that value to renew or revoke it.
  virtual void set_write_expiry(GroupHandle handle, std::shared_ptr<const TimePoint> expiry) = 0;
  virtual Duration get_timeout(GroupHandle handle) = 0;
  // Deducts `duration`, for which its client has already waited, from the timeout of the next write. A
  // negative one extends that timeout.
  virtual void set_write_wait(GroupHandle handle, Duration duration) = 0;
  // Precedes a read. `delay` is the time from the open's return to that read's call, as the client has
  // measured it. The first read then keeps the open's sample although its request is late.
  virtual void set_read_delay(GroupHandle /*handle*/, Duration /*delay*/) {}
  // Applies to the writes of `handle` from now on.
  virtual void set_write_tag(GroupHandle /*handle*/, const WriteTag& /*tag*/) {}
  // Operations already issued still run.
  virtual void close_group(GroupHandle handle) = 0;
  // Returns the folded names of the members.
  virtual std::string format_members(GroupHandle handle) = 0;
  // Returns whether the node of a member is down or suspect now.
  virtual bool has_lost_member(GroupHandle /*handle*/) { return false; }
  // Returns what the open of the group did not decide.
  virtual Undecided get_undecided(GroupHandle handle) = 0;
  virtual JobSurvey get_survey(GroupHandle handle) = 0;
  // Returns the folded names of the nodes that have one of `members`.
  virtual std::string format_nodes(GroupHandle handle, const NameSet& members) = 0;

  virtual void read_group(GroupHandle handle, Callback<Report> on_done) = 0;
  // Returns the events after `cursor`, which is empty or that of the latest result that the client has, from
  // any front end of the lineage. Cancels an earlier read. Returns ESRCH after the exit of every member.
  virtual void read_events(GroupHandle handle, std::string_view cursor, Callback<EventResult> on_done) = 0;
  // Returns the unfiltered bytes of a group's only member, or that member's error. With `range.is_time`,
  // returns the GroupSummary of any number of members.
  virtual void read_file(GroupHandle handle, const ByteRange& range, Callback<FileContent> on_done) = 0;
  // An error, such as a bad `ctl` command or an oversized write, means that nothing was sent.
  virtual void write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) = 0;
  // Returns a number above that of each earlier operation, and below that of each later one.
  virtual uint64_t allocate_operation_number() = 0;
  // Returns the report of a write whose outcome is `unknown` for every member. Its operation number is 0.
  virtual Report render_unknown_report(GroupHandle handle) = 0;

  // A lineage is a series of front ends, each of which inherits the groups of its predecessor. This call
  // precedes the front end's first event. It continues the lineage of `journal`, or else empties `journal`
  // and starts one. Returns the lineage's ID.
  virtual uint32_t resume_lineage(std::shared_ptr<StateJournal> journal) = 0;
  // Returns a checkpoint, from which any later front end of the lineage can restore the handle, with its
  // membership, its order of operations and its leases.
  virtual std::string save_group(GroupHandle handle) = 0;
  // Needs no round trip. Returns ESTALE if the nodes no longer keep the group.
  virtual Result<GroupHandle> restore_group(std::string_view checkpoint, const GroupOptions& options) = 0;
  // Lets the next `restore_group` take a handle that is still open here, because its client has connected
  // again. The handle then needs one more `close_group`.
  virtual void allow_restore(GroupHandle handle) = 0;
  // Precedes `save_group`. `client_key` names the client that has the checkpoint.
  virtual void set_client_key(GroupHandle handle, uint64_t client_key) = 0;
  // Closes the inherited handles of that client which it has not restored. Their open's response, or their
  // close, was lost with a front end.
  virtual void close_unclaimed_groups(uint64_t client_key) = 0;
};

// Administration of the session. Single-threaded, with callbacks as in GroupService.
class SessionService {
 public:
  virtual ~SessionService() = default;

  // Returns the front end, then every daemon of the roster.
  virtual std::vector<DaemonStatus> get_topology() = 0;
  virtual size_t count_daemons() = 0;
  // Returns how many takeovers by a standby have preceded this front end.
  virtual uint64_t get_term() = 0;
  virtual Counters get_counters() = 0;
  // Takes daemons off the roster. Refuses the whole set if a name is unknown or a daemon is up. Success
  // follows the save of the roster, unless that is slow.
  virtual void remove_daemons(const NameSet& names, Callback<void> on_done) = 0;
  // Ends every reachable relay and node server. The caller then ends the front end with
  // Environment::request_exit.
  virtual void shut_down(StopPolicy stop_policy, Callback<ShutdownReport> on_done) = 0;
};

}  // namespace tgfs
