// One directory of `groups/`: a selection, and the membership that it fixed.
#pragma once

#include "vfs/namespace/scoped_group.h"

namespace tgfs {

class NamedGroup : public std::enable_shared_from_this<NamedGroup> {
 public:
  // `owner_pid` is the client of a temporary group, and otherwise 0.
  NamedGroup(std::weak_ptr<FileContext> context, SharedReservation memory, std::string name,
             pid_t owner_pid = 0)
      : context_(std::move(context)),
        memory_(std::move(memory)),
        name_(std::move(name)),
        owner_pid_(owner_pid) {}

  // Adds the group to the journal, or removes it. After an error the journal is as before.
  void commit_presence(bool is_present, Callback<void> on_done);
  Status restore_record(std::string_view record);
  // Differs from that of each other group of this name, also in another lineage.
  const std::string& get_identity() const { return identity_; }
  pid_t get_owner_pid() const { return owner_pid_; }

  // Fixes the membership, once.
  void select_members(std::string_view line, Callback<void> on_done);
  bool is_selected() const { return group_.has_value(); }
  // Empty until the membership is fixed.
  std::string get_selection_line() const { return is_selected() ? line_ : ""; }
  std::string format_members() const;

  // The calls below require a fixed membership. A `member_path` is relative to the group's directory: its
  // first component is a selector or a member's name.
  Result<NameSet> get_members();
  Undecided get_undecided() const { return group_->get_service().get_undecided(group_->get_handle()); }
  // Returns the distributed path that `member_path` stands for. A selector stands for the whole selection.
  Path get_source_path(const Path& member_path) const;
  Result<ScopedGroup> open_subgroup(const Path& member_path, OpenMode mode) const;
  GroupHandle get_handle() const { return group_->get_handle(); }

 private:
  void update_record();
  void finish_selection(const Callback<void>& on_done, const Status& status);
  // A temporary group does not wait.
  void commit_record(Duration timeout, Callback<void> on_done);

  std::weak_ptr<FileContext> context_;
  SharedReservation memory_;
  std::string name_;
  std::string identity_;
  pid_t owner_pid_;
  bool is_present_ = false;
  SharedReservation members_memory_;
  SharedReservation selection_memory_;
  bool is_selecting_ = false;
  std::string line_;
  Path selection_;
  std::optional<ScopedGroup> group_;
  std::optional<ScopedGroup> uncommitted_group_;  // Only the journal shows it.
  std::optional<Result<NameSet>> members_;        // Parsed at first use.
};

}  // namespace tgfs
