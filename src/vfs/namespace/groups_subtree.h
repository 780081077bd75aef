// `groups/`: the named groups.
#pragma once

#include <map>
#include <set>

#include "vfs/namespace/named_group.h"

namespace tgfs {

class GroupsSubtree final : public Subtree {
 public:
  // Starts with the groups in the journal.
  explicit GroupsSubtree(const std::shared_ptr<FileContext>& context);

  // `path` is `groups/NAME`.
  void add_group(const Path& path, pid_t owner_pid, Callback<void> on_done);
  void remove_group(const Path& path, Callback<void> on_done);
  // FileSystem documents it.
  std::map<std::string, pid_t> list_temporary_groups() const;

  std::optional<Attributes> predict_attributes(const Path& path) override;
  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override;

 private:
  struct Target;
  Result<Target> resolve_path(const Path& path) const;

  // Runs `change` again after the pending change of its name.
  void defer_change(std::function<void()> change, Callback<void> on_done);

  std::weak_ptr<FileContext> context_;
  GroupService& service_;
  std::map<std::string, std::shared_ptr<NamedGroup>> groups_;
  std::set<std::string> pending_names_;  // Their addition or removal is not committed yet.
};

}  // namespace tgfs
