// The file operations of the whole namespace. The client socket serves them to the libraries and the
// mount.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string_view>

#include "protocol/front_end/group_service.h"
#include "vfs/namespace/open_file.h"

namespace tgfs {

class Subtree;
class GroupsSubtree;
class ResultStore;
struct FileContext;

// What an open needs to know about its caller.
struct OpenCaller {
  Duration lookup_duration{};  // How long it has already waited.
  size_t open_file_count = 0;
  bool will_apply_open_flags = false;  // It calls OpenFile::apply_open_flags within the open's timeout.
  ClientId client_id = 0;
};

// What a client has kept of an open file. See OpenFile::save_checkpoint.
struct SavedFile {
  ClientId client_id = 0;
  std::string_view checkpoint;
  std::string_view state;
  bool has_read = false;
};

// Single-threaded, with callbacks as in GroupService. Paths are relative to the root. The front end destroys
// its parts in this order, after its event loop has stopped: ClientServer, FileSystem, GroupService.
class FileSystem {
 public:
  // Continues the named groups and reports in `journal`. It precedes the first event of `service`.
  explicit FileSystem(GroupService& service,
                      const std::shared_ptr<StateJournal>& journal = std::make_shared<StateJournal>());
  ~FileSystem();

  const std::shared_ptr<StateJournal>& get_journal() const;

  // Returns the attributes that `path` has if it exists, where the layout of the namespace implies them. It
  // asks no node.
  std::optional<Attributes> predict_attributes(std::string_view path);
  // Whether that holds for each directory of the `listing` of `path`, which is in a named group.
  bool predicts_member_directories(std::string_view path, const Listing& listing);
  // `wait_duration` is the part of the path's timeout that has passed.
  void stat_path(std::string_view path, Callback<FileStatus> on_done, Duration wait_duration = {},
                 ClientId client_id = 0);
  // The names are path components: a leading `@` is doubled.
  void list_directory(std::string_view path, Callback<Listing> on_done, Duration wait_duration = {},
                      ClientId client_id = 0);
  // `flags` are those of open(2).
  void open_file(std::string_view path, int flags, Callback<OpenFilePointer> on_done,
                 const OpenCaller& caller = {});
  // Returns the file that an earlier front end of the lineage has opened.
  Result<OpenFilePointer> restore_file(std::string_view path, int flags, const SavedFile& saved);
  // See GroupService.
  void close_unclaimed_groups(uint64_t client_key);
  uint64_t allocate_operation_number();
  ResultStore& get_results();
  // Calls OpenFile::finish after the last close of `file` has returned. Until that has ended, the operations
  // on paths that it may affect wait.
  void finish_closed_file(std::string_view path, const OpenFilePointer& file);
  // Whether the last close of `closed_path`, which starts with `/`, may affect `path`.
  bool may_affect(std::string_view closed_path, std::string_view path);
  bool must_wait(std::string_view path) { return find_wait_list(path) != nullptr; }
  // See GroupService.
  uint32_t get_lineage_id() const;
  void guess_jobs(Callback<Listing> on_done);
  const std::shared_ptr<MemoryBudget>& get_budget() const;
  // A successor has the change of these two calls before they succeed, unless the group is temporary.
  void make_directory(std::string_view path, Callback<void> on_done);
  void remove_directory(
      std::string_view path, Callback<void> on_done = [](const Status& /*status*/) {});
  // `owner_pid` is the group's client, and not 0.
  Status make_temporary_group(std::string_view path, pid_t owner_pid);
  // Returns the `owner_pid` of each temporary group, by its path.
  std::map<std::string, pid_t> list_temporary_groups() const;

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
  // Whether the path leads to the nodes.
  bool has_members(const Route& route) const;

  std::shared_ptr<FileContext> context_;
  std::list<ClosedFile> closed_files_;
  std::unique_ptr<Subtree> root_;
  std::unique_ptr<Subtree> distributed_;
  std::unique_ptr<GroupsSubtree> groups_;
};

}  // namespace tgfs
