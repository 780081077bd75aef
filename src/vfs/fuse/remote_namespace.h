// The mount's calls on paths. Those whose result follows from the layout need no front end.
#pragma once

#include "protocol/front_end/group_service.h"
#include "runtime/client_protocol/remote_file.h"
#include "runtime/client_protocol/remote_name.h"

namespace tgfs::fuse {

using client_protocol::ChangeKind;
using client_protocol::RemoteFile;
using FilePointer = RemoteFile::Pointer;

struct PathStatus : FileStatus {
  bool is_predicted = false;  // The layout implies the attributes, and the path may not exist.
};

using RemoteListing = client_protocol::ListRequest::Reply;

// Callbacks are as in Channel. Paths are empty or start with `/`.
class RemoteNamespace {
 public:
  // The arguments outlive this object.
  RemoteNamespace(client_protocol::Channel& channel, std::shared_ptr<MemoryBudget> budget)
      : channel_(channel), budget_(std::move(budget)) {}

  // As FileSystem::predict_attributes, except that only the front end can tell for a path in `groups/`.
  static std::optional<Attributes> predict_attributes(std::string_view path);
  // As `stat_path`, unless the attributes can be predicted.
  void look_up_path(std::string_view path, Callback<PathStatus> on_done) {
    query_status(path, /*may_predict=*/true, std::move(on_done));
  }
  void stat_path(std::string_view path, Callback<PathStatus> on_done) {
    query_status(path, /*may_predict=*/false, std::move(on_done));
  }
  void list_directory(std::string_view path, Callback<RemoteListing> on_done);
  void open_file(std::string_view path, int flags, const client_protocol::MountCaller& caller,
                 Callback<FilePointer> on_done) {
    RemoteFile::open(channel_, path, flags, caller, std::move(on_done));
  }
  // Also makes and removes a named group. `thread` is the caller.
  void change_name(std::string_view path, NameChange change, pid_t thread, Callback<void> on_done);
  const std::shared_ptr<MemoryBudget>& get_budget() const { return budget_; }

 private:
  void query_status(std::string_view path, bool may_predict, Callback<PathStatus> on_done);

  client_protocol::Channel& channel_;
  std::shared_ptr<MemoryBudget> budget_;
};

// As RemoteFile::apply_change, without the size.
void change_file(RemoteFile& file, const client_protocol::ChangeRequest& request, Callback<void> on_done);

}  // namespace tgfs::fuse
