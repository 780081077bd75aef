#include "vfs/namespace/groups_subtree.h"

#include <absl/strings/str_replace.h>

#include <climits>

#include "base/common/event_log.h"
#include "vfs/namespace/generated_file.h"
#include "vfs/namespace/member_file.h"
#include "vfs/namespace/select_file.h"

namespace tgfs {
namespace {

// More than a path needs, so that a group can be removed when groups have used up the budget.
constexpr uint64_t kNamedGroupBytes = 8 << 10;

enum class TargetKind : uint8_t { kRoot, kGroup, kSelectFile, kMembersFile, kMemberPath };

// For every kind but kMemberPath.
Attributes get_attributes(TargetKind kind) {
  const bool is_directory = kind == TargetKind::kRoot || kind == TargetKind::kGroup;
  return {is_directory ? FileType::kDirectory : FileType::kFile, kind != TargetKind::kMembersFile};
}

Result<Listing> list_group(NamedGroup& group) {
  Listing listing;
  listing.add_entry("members", get_attributes(TargetKind::kMembersFile));
  listing.add_entry("select", get_attributes(TargetKind::kSelectFile));
  if (!group.is_selected()) return listing;
  const Result<NameSet> members = group.get_members();
  if (!members) return forward_error(members);
  for (NameRun& run : members->get_runs()) {
    for (std::string* text : {&run.prefix, &run.suffix})
      absl::StrReplaceAll({{"%", "%25"}, {"/", "%2F"}}, text);
    listing.add_run(std::move(run), kDirectoryAttributes);
  }
  if (Undecided undecided = group.get_undecided(); undecided.missing_nodes.count > 0)
    listing.undecided = std::move(undecided);
  return listing;
}

void open_member_files(GroupService& service, const NamedGroup& group, const Path& member_path,
                       MemberFileTraits traits, const Callback<OpenFilePointer>& on_done) {
  const OpenMode mode = get_open_mode(traits);
  Result<ScopedGroup> opened = group.open_subgroup(member_path, mode);
  if (!opened) return on_done(forward_error(opened));
  const auto subgroup = std::make_shared<ScopedGroup>(std::move(*opened));
  service.pin_files(subgroup->get_handle(), mode, traits.is_group,
                    [subgroup, traits, on_done](const Result<std::optional<Error>>& pin_error) mutable {
                      if (!pin_error) return on_done(forward_error(pin_error));
                      traits.pin_error = *pin_error;
                      on_done(create_member_file(std::move(*subgroup), traits));
                    });
}

// Returns a callback that keeps the members of `group` on their nodes, even after its removal.
template <typename Value>
Callback<Value> hold_group(std::shared_ptr<NamedGroup> group, Callback<Value> on_done) {
  return [group = std::move(group), on_done = std::move(on_done)](Result<Value> result) {
    on_done(std::move(result));
  };
}

}  // namespace

struct GroupsSubtree::Target {
  TargetKind kind = TargetKind::kRoot;
  std::shared_ptr<NamedGroup> group;
  Path member_path;

  Path get_source_path() const { return group->get_source_path(member_path); }
};

Result<GroupsSubtree::Target> GroupsSubtree::resolve_path(const Path& path) const {
  const std::vector<PathComponent>& components = path.components;
  if (components.size() == 1) return Target{};
  const auto found = groups_.find(components[1].text);
  if (found == groups_.end() || components[1].is_selector) return make_path_error(ENOENT, path);
  const std::shared_ptr<NamedGroup>& group = found->second;
  if (components.size() == 2) return Target{TargetKind::kGroup, group};

  Path member_path{{components.begin() + 2, components.end()}, path.options};
  PathComponent& first = member_path.components.front();
  if (!first.is_selector && components.size() == 3) {
    if (first.text == "select") return Target{TargetKind::kSelectFile, group};
    if (first.text == "members") return Target{TargetKind::kMembersFile, group};
  }
  if (!group->is_selected()) {
    return make_error(ENOENT, "group '{0}' has no members: write a selection to groups/{0}/select",
                      found->first);
  }
  if (!first.is_selector) {
    first.text = absl::StrReplaceAll(first.text, {{"%25", "%"}, {"%2F", "/"}});
    const Result<NameSet> members = group->get_members();
    if (!members) return forward_error(members);
    if (!members->contains(first.text))
      return make_no_match_error(fmt::format("group '{}' has no member '{}'", found->first, first.text),
                                 group->get_undecided());
  }
  return Target{TargetKind::kMemberPath, group, std::move(member_path)};
}

GroupsSubtree::GroupsSubtree(const std::shared_ptr<FileContext>& context)
    : context_(context), service_(context->service) {
  for (const auto& [name, record] : context->journal->load_records(JournalTable::kNamedGroups)) {
    const auto memory = std::make_shared<MemoryReservation>(service_.get_budget());
    memory->force_size(kNamedGroupBytes);
    const auto group = std::make_shared<NamedGroup>(context_, memory, name);
    if (const Status status = group->restore_record(record); !status) {
      log_event("the group '{}' is lost: {}", name, status.error().message);
      context->journal->erase_record(JournalTable::kNamedGroups, name);
      continue;
    }
    groups_.emplace(name, group);
  }
}

std::map<std::string, pid_t> GroupsSubtree::list_temporary_groups() const {
  std::map<std::string, pid_t> owners;
  for (const auto& [name, group] : groups_) {
    if (group->get_owner_pid() != 0) owners["groups/" + name] = group->get_owner_pid();
  }
  return owners;
}

void GroupsSubtree::defer_change(std::function<void()> change, Callback<void> on_done) {
  context_.lock()->journal->commit_changes(
      [change = std::move(change), on_done = std::move(on_done)](const Status& status) {
        status ? change() : on_done(status);
      });
}

void GroupsSubtree::add_group(const Path& path, pid_t owner_pid, Callback<void> on_done) {
  const std::string& name = path.components[1].text;
  if (name.size() > NAME_MAX) return on_done(make_path_error(ENAMETOOLONG, path));
  if (pending_names_.contains(name) && owner_pid == 0)
    return defer_change([=, this] { add_group(path, owner_pid, on_done); }, on_done);
  if (groups_.contains(name) || pending_names_.contains(name)) return on_done(make_path_error(EEXIST, path));
  auto memory = reserve_memory(service_.get_budget(), kNamedGroupBytes, MemoryUse::kRead);
  if (!memory) return on_done(forward_error(memory));
  const auto group = std::make_shared<NamedGroup>(context_, std::move(*memory), name, owner_pid);
  pending_names_.insert(name);
  group->commit_presence(true, [this, name, group, on_done = std::move(on_done)](const Status& status) {
    pending_names_.erase(name);
    if (status) groups_.emplace(name, group);
    on_done(status);
  });
}

void GroupsSubtree::remove_group(const Path& path, Callback<void> on_done) {
  const std::string& name = path.components[1].text;
  if (pending_names_.contains(name)) return defer_change([=, this] { remove_group(path, on_done); }, on_done);
  if (!groups_.contains(name)) return on_done(make_path_error(ENOENT, path));
  pending_names_.insert(name);
  groups_.at(name)->commit_presence(false, [this, name, on_done = std::move(on_done)](const Status& status) {
    pending_names_.erase(name);
    if (status) groups_.erase(name);
    on_done(status);
  });
}

std::optional<Attributes> GroupsSubtree::predict_attributes(const Path& path) {
  const Result<Target> target = resolve_path(path);
  if (!target || target->kind != TargetKind::kMemberPath) return std::nullopt;
  return get_implied_attributes(classify_path(target->get_source_path()));
}

void GroupsSubtree::stat_path(const Path& path, Callback<FileStatus> on_done) {
  const Result<Target> target = resolve_path(path);
  if (!target) return on_done(forward_error(target));
  if (target->kind != TargetKind::kMemberPath) return on_done(FileStatus{get_attributes(target->kind)});
  // A member stays in its group after it has exited.
  if (target->member_path.components.size() == 1) return on_done(FileStatus{kDirectoryAttributes});
  service_.stat_member_path(target->group->get_handle(), target->member_path,
                            hold_group(target->group, std::move(on_done)));
}

void GroupsSubtree::list_directory(const Path& path, Callback<Listing> on_done) {
  const Result<Target> target = resolve_path(path);
  if (!target) return on_done(forward_error(target));
  if (target->kind == TargetKind::kMemberPath)
    return service_.list_member_directory(target->group->get_handle(), target->member_path,
                                          hold_group(target->group, std::move(on_done)));
  if (target->kind == TargetKind::kGroup) return on_done(list_group(*target->group));
  if (target->kind != TargetKind::kRoot) return on_done(make_path_error(ENOTDIR, path));
  Listing listing;
  for (const auto& [name, group] : groups_) listing.add_entry(name, get_attributes(TargetKind::kGroup));
  on_done(std::move(listing));
}

void GroupsSubtree::open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) {
  const Result<Target> target = resolve_path(path);
  if (!target) return on_done(forward_error(target));
  if (target->kind == TargetKind::kSelectFile) return on_done(create_select_file(target->group));
  if (target->kind == TargetKind::kMembersFile) {
    if (is_opened_for_writing(flags)) return on_done(make_path_error(EACCES, path));
    return on_done(
        create_generated_file([group = target->group] { return make_line_content(group->format_members()); },
                              target->group->get_identity()));
  }
  if (target->member_path.components.size() < 2) return on_done(make_path_error(EISDIR, path));
  auto open_members = [this, target = *target, start = std::chrono::steady_clock::now(),
                       on_done = std::move(on_done)](const Result<MemberFileTraits>& traits) mutable {
    if (!traits) return on_done(forward_error(traits));
    target.member_path.options.add_lookup_duration(std::chrono::steady_clock::now() - start);
    open_member_files(service_, *target.group, target.member_path, *traits, on_done);
  };
  service_.check_options(
      target->member_path.options,
      [this, source_path = target->get_source_path(), flags, is_group = path.get_selector_count() > 0,
       open_members = std::move(open_members)](const Status& status) mutable {
        if (!status) return open_members(forward_error(status));
        resolve_file_traits(service_, source_path, flags, is_group, open_members);
      });
}

}  // namespace tgfs
