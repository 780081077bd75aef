#include "vfs/namespace/named_group.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include "base/common/digest.h"
#include "protocol/front_end/checkpoint_format.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

struct GroupRecord {
  pid_t owner_pid = 0;
  std::string_view line;
  CheckpointParts checkpoint;  // Empty until the membership is fixed.
  std::string_view identity;
  std::string_view names_key;  // If not empty, the checkpoint's names are in JournalTable::kNameTables.

  TGFS_FIELDS(owner_pid, line, checkpoint, identity, names_key)
};

// The budget counts a table of names once for all its groups, so the journal also has it once.
constexpr size_t kMinSharedNameBytes = 2 << 10;

const StateJournal::Records& get_records(const StateJournal& journal, JournalTable table) {
  static const StateJournal::Records kNoRecords;
  const auto found = journal.get_tables().find(table);
  return found != journal.get_tables().end() ? found->second : kNoRecords;
}

// Returns the key of `names`.
std::string store_names(StateJournal& journal, std::string_view names) {
  const Digest digest = compute_digest(names);
  std::string key = encode_value(std::pair(digest.low, digest.high));
  if (!get_records(journal, JournalTable::kNameTables).contains(key))
    journal.put_record(JournalTable::kNameTables, key, names);
  return key;
}

void erase_unused_names(StateJournal& journal) {
  std::set<std::string, std::less<>> unused_keys;
  for (const auto& [key, names] : get_records(journal, JournalTable::kNameTables)) unused_keys.insert(key);
  for (const auto& [name, record] : get_records(journal, JournalTable::kNamedGroups)) {
    if (unused_keys.empty()) return;
    unused_keys.erase(std::string(decode_value<GroupRecord>(record).value().names_key));
  }
  for (const std::string& key : unused_keys) journal.erase_record(JournalTable::kNameTables, key);
}

}  // namespace

void NamedGroup::update_record() {
  StateJournal& journal = *context_.lock()->journal;
  if (!is_present_) {
    journal.erase_record(JournalTable::kNamedGroups, name_);
    return erase_unused_names(journal);
  }
  const std::optional<ScopedGroup>& group = group_ ? group_ : uncommitted_group_;
  const std::string checkpoint = group ? group->get_service().save_group(group->get_handle()) : "";
  GroupRecord record{owner_pid_, line_,
                     group ? decode_value<CheckpointParts>(checkpoint).value() : CheckpointParts(),
                     identity_};
  const std::string names_key = record.checkpoint.names.size() >= kMinSharedNameBytes
                                    ? store_names(journal, std::exchange(record.checkpoint.names, {}))
                                    : "";
  record.names_key = names_key;
  journal.put_record(JournalTable::kNamedGroups, name_, encode_value(record));
}

void NamedGroup::commit_record(Duration timeout, Callback<void> on_done) {
  update_record();
  owner_pid_ != 0 ? on_done({})
                  : context_.lock()->journal->commit_changes_within(timeout, std::move(on_done));
}

void NamedGroup::commit_presence(bool is_present, Callback<void> on_done) {
  if (const auto context = context_.lock(); identity_.empty())
    identity_ = fmt::format("{}.{}", context->lineage_id, context->service.allocate_operation_number());
  is_present_ = is_present;
  commit_record(kCommitTimeout, [this, self = shared_from_this(), is_present,
                                 on_done = std::move(on_done)](const Status& status) {
    if (!status) {
      is_present_ = !is_present;
      update_record();
    }
    on_done(status);
  });
}

Status NamedGroup::restore_record(std::string_view record) {
  auto [owner_pid, line, checkpoint, identity, names_key] = decode_value<GroupRecord>(record).value();
  owner_pid_ = owner_pid;
  identity_ = identity;
  is_present_ = true;
  if (checkpoint.group.empty()) return {};
  if (!names_key.empty())
    checkpoint.names =
        get_records(*context_.lock()->journal, JournalTable::kNameTables).at(std::string(names_key));
  line_ = line;
  selection_ = parse_path(line_).value();
  return context_.lock()
      ->service.restore_group(encode_value(checkpoint), selection_.options)
      .map([this](GroupHandle handle) { group_.emplace(context_, handle); });
}

void NamedGroup::select_members(std::string_view line, Callback<void> on_done) {
  if (is_selected() || is_selecting_) {
    return on_done(make_error(EEXIST, "the group's membership is already fixed; create another group"));
  }
  const auto memory = reserve_memory(memory_->get_budget(), estimate_path_bytes(line), MemoryUse::kRead);
  const Result<Path> selection = memory ? parse_path(line) : forward_error(memory);
  if (!selection) return on_done(forward_error(selection));
  if (!is_distributed_path(*selection) || selection->get_selector_count() == 0) {
    return on_done(make_error(
        EINVAL, "a selection is a path with a selector in nodes/, jobs/ or views/, got '{:.200}'", line));
  }
  is_selecting_ = true;
  context_.lock()->service.open_group(
      *selection, OpenMode::kDirectory,
      [this, self = shared_from_this(), line = std::string(line), selection, memory,
       deadline = std::chrono::steady_clock::now() + selection->options.timeout,
       on_done = std::move(on_done)](const Result<GroupHandle>& handle) {
        is_selecting_ = handle.has_value();
        if (!handle) return on_done(forward_error(handle));
        uncommitted_group_.emplace(context_, *handle);
        line_ = line;
        selection_ = *selection;
        selection_memory_ = *memory;
        // Another group may have the name of a removed one.
        if (!is_present_)
          return finish_selection(on_done, make_error(ENOENT, "the group '{}' was removed", name_));
        commit_record(deadline - std::chrono::steady_clock::now(),
                      std::bind_front(&NamedGroup::finish_selection, self, on_done));
      });
}

// Invariant: no client uses members that a successor may lack.
void NamedGroup::finish_selection(const Callback<void>& on_done, const Status& status) {
  is_selecting_ = false;
  ScopedGroup group = std::move(uncommitted_group_.value());
  uncommitted_group_.reset();
  if (status) group_.emplace(std::move(group));
  if (!status && is_present_) update_record();
  on_done(status);
}

std::string NamedGroup::format_members() const {
  return group_ ? group_->get_service().format_members(group_->get_handle()) : "";
}

Result<NameSet> NamedGroup::get_members() {
  if (members_) return *members_;
  constexpr uint64_t kBytesPerRange = 64;
  const std::string text = format_members();
  auto memory =
      reserve_memory(memory_->get_budget(), text.size() + kBytesPerRange * std::ranges::count(text, ','),
                     MemoryUse::kLongLivedControl);
  if (!memory) return forward_error(memory);
  members_memory_ = std::move(*memory);
  members_ = NameSet::parse(text);
  return *members_;
}

Path NamedGroup::get_source_path(const Path& member_path) const {
  Path path{selection_.components, member_path.options};
  if (const PathComponent& member = member_path.components.front(); !member.is_selector) {
    // A member's name ends with what each selector matched.
    std::vector<std::string> matches = absl::StrSplit(member.text, '/');
    for (size_t index = path.components.size(); index-- > 0 && !matches.empty();) {
      if (!path.components[index].is_selector) continue;
      path.components[index] = {.text = std::move(matches.back())};
      matches.pop_back();
    }
  }
  path.components.insert(path.components.end(), member_path.components.begin() + 1,
                         member_path.components.end());
  return path;
}

Result<ScopedGroup> NamedGroup::open_subgroup(const Path& member_path, OpenMode mode) const {
  const Result<GroupHandle> handle =
      group_->get_service().open_subgroup(group_->get_handle(), member_path, mode);
  if (!handle) return forward_error(handle);
  return ScopedGroup(context_, *handle);
}

}  // namespace tgfs
