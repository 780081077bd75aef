// The open groups of a front end: checks each call, and runs the operations of one group one at a time.
#pragma once

#include <map>
#include <memory>

#include "filter/factory.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/member_operations.h"
#include "protocol/front_end/operation_queue.h"
#include "protocol/front_end/path_lookup.h"

namespace tgfs {

// A handle of 512,000 members takes about 2 MB in the front end, and a pending read about 5 MB.
inline constexpr size_t kMaxHandleCount = 1024;
inline constexpr size_t kMaxPendingOperationCount = 1024;

class GroupManager final : public GroupService {
 public:
  GroupManager(Coordinator& coordinator, std::string plugin_directory);

  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  void open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) override;
  Result<GroupHandle> open_subgroup(GroupHandle parent, const Path& path) override;
  void close_group(GroupHandle handle) override;
  std::string format_members(GroupHandle handle) override;
  Undecided get_undecided(GroupHandle handle) override { return handles_.at(handle).membership->undecided; }
  void read_group(GroupHandle handle, Callback<Report> on_done) override;
  void read_file(GroupHandle handle, const ByteRange& range, Callback<Bytes> on_done) override;
  void write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) override;

  void stop_idle_plugins() { filters_.stop_idle_plugins(coordinator_.get_time()); }

 private:
  struct OpenHandle {
    MemberFiles files;
    std::shared_ptr<const Membership> membership;
    Path path;  // From the namespace's root to the members' files.
  };

  Status check_capacity() const;
  Status check_options(const GroupOptions& options);
  Result<OpenHandle> prepare_operation(GroupHandle handle) const;
  Result<GroupHandle> add_handle(OpenHandle handle);
  void enqueue_read(const OpenHandle& handle, const std::shared_ptr<Filter>& filter, ReadHandler on_done);

  Coordinator& coordinator_;
  FilterFactory filters_;
  ContentCache contents_{size_t{48} << 20};
  PathLookup lookup_;
  OperationQueues queues_;
  std::map<GroupHandle, OpenHandle> handles_;
  GroupHandle next_handle_ = 1;
};

}  // namespace tgfs
