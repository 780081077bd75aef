// The file operations of the whole namespace. The FUSE mount and the client socket are adapters of this
// class.
#pragma once

#include <list>
#include <memory>
#include <string_view>

#include "protocol/front_end/group_service.h"
#include "vfs/namespace/open_file.h"

namespace tgfs {

class Subtree;
class GroupsSubtree;
struct FileContext;

// What an open needs to know about its caller.
struct OpenCaller {
  Duration lookup_duration{};  // How long it has already waited.
  pid_t pid = 0;               // 0 if unknown.
  size_t open_file_count = 0;
  bool will_apply_open_flags = false;  // It calls OpenFile::apply_open_flags within the open's timeout.
};

// Single-threaded, with callbacks as in GroupService. Paths are relative to the root. The front end destroys
// its parts in this order, after its event loop has stopped: FuseMount, ClientServer, FileSystem,
// GroupService.
class FileSystem {
 public:
  explicit FileSystem(GroupService& service);
  ~FileSystem();

  // Returns the attributes that `path` has if it exists, where the layout of the namespace implies them. It
  // asks no node.
  std::optional<Attributes> predict_attributes(std::string_view path);
  void stat_path(std::string_view path, Callback<FileStatus> on_done);
  // The names are path components: a leading `@` is doubled.
  void list_directory(std::string_view path, Callback<Listing> on_done);
  // `flags` are those of open(2).
  void open_file(std::string_view path, int flags, Callback<OpenFilePointer> on_done,
                 const OpenCaller& caller = {});
  // Calls OpenFile::finish after the last close of `file` has returned. Until that has ended, the operations
  // on paths that it may affect wait.
  void finish_closed_file(std::string_view path, const OpenFilePointer& file);
  // See GroupService.
  void guess_jobs(Callback<Listing> on_done);
  const std::shared_ptr<MemoryBudget>& get_budget() const;
  Status make_directory(std::string_view path);
  Status remove_directory(std::string_view path);

 private:
  struct Route;
  struct ClosedFile {
    std::string path;
    std::vector<std::function<void()>> waiting_operations;
  };

  // Returns the list in which an operation on `path` must wait, or null.
  std::vector<std::function<void()>>* find_wait_list(std::string_view path);
  void open_partial_file(std::string_view directory, Callback<OpenFilePointer> on_done);
  Result<Route> route_path(std::string_view text);

  std::shared_ptr<FileContext> context_;
  std::list<ClosedFile> closed_files_;
  std::unique_ptr<Subtree> root_;
  std::unique_ptr<Subtree> distributed_;
  std::unique_ptr<GroupsSubtree> groups_;
};

}  // namespace tgfs
