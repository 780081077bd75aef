// `groups/`: the named groups.
#pragma once

#include <map>

#include "vfs/namespace/named_group.h"

namespace tgfs {

class GroupsSubtree final : public Subtree {
 public:
  // Starts with the groups in the journal.
  explicit GroupsSubtree(const std::shared_ptr<FileContext>& context);

  // `path` is `groups/NAME`.
  Status add_group(const Path& path, pid_t owner_pid);
  Status remove_group(const Path& path);
  // FileSystem documents it.
  std::map<std::string, pid_t> list_temporary_groups() const;

  std::optional<Attributes> predict_attributes(const Path& path) override;
  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override;

 private:
  struct Target;
  Result<Target> resolve_path(const Path& path) const;

  std::weak_ptr<FileContext> context_;
  GroupService& service_;
  std::map<std::string, std::shared_ptr<NamedGroup>> groups_;
};

}  // namespace tgfs
