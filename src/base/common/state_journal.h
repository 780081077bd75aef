// The state that a front end leaves to its successor: which groups are open, the owners of leases, named
// groups, reports and credentials.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/codec.h"
#include "base/common/time.h"

namespace tgfs {

enum class JournalTable : uint8_t {
  kLineage,
  kHandles,
  kLeaseOwners,
  kNamedGroups,
  kReports,
  kCredentials,
  kNameTables,  // Of named groups, by digest.
  kClients,
  kRoster,   // Only in a session that has had a standby.
  kReplica,  // Describes this copy of the other tables.
};

// A client is told of a change to these only after `commit_changes`.
inline constexpr std::array kCommittedTables{JournalTable::kNamedGroups, JournalTable::kNameTables,
                                             JournalTable::kCredentials};

// Below the default timeout of a call, so that its client gets the cause.
inline constexpr Duration kCommitTimeout = std::chrono::seconds(3);

struct JournalChange {
  JournalTable table = JournalTable::kLineage;
  std::string key;
  std::optional<std::string_view> value;  // Empty erases the record.

  TGFS_FIELDS(table, key, value)
};

// No call blocks, and a change survives a crash that follows its call. This class itself keeps nothing.
class StateJournal {
 public:
  using Records = std::map<std::string, std::string>;
  using Tables = std::map<JournalTable, Records>;

  virtual ~StateJournal() = default;

  virtual const Tables& get_tables() const {
    static const Tables kNoTables;
    return kNoTables;
  }
  virtual void put_record(JournalTable /*table*/, const std::string& /*key*/, std::string_view /*value*/) {}
  virtual void erase_record(JournalTable /*table*/, const std::string& /*key*/) {}
  // A crash leaves all old records or all new ones.
  virtual void replace_records(Tables /*tables*/) {}
  // Runs `on_done` once every possible successor, also on another host, has the changes so far. That can be
  // before the call returns. After ETIMEDOUT a successor may have them or not, and the caller reverts its
  // own. The callbacks keep the order of the calls.
  void commit_changes(std::function<void(Status)> on_done) {
    commit_changes_within(kCommitTimeout, std::move(on_done));
  }
  // The same, with at most `timeout`, whose expiry can precede the callbacks of earlier calls.
  virtual void commit_changes_within(Duration /*timeout*/, std::function<void(Status)> on_done) {
    on_done({});
  }

  Records load_records(JournalTable table) const {
    return get_tables().contains(table) ? get_tables().at(table) : Records();
  }
  void apply_change(const JournalChange& change) {
    change.value ? put_record(change.table, change.key, *change.value)
                 : erase_record(change.table, change.key);
  }
  void clear_records() { replace_records({}); }
};

class MemoryJournal : public StateJournal {
 public:
  const Tables& get_tables() const override { return tables_; }
  void put_record(JournalTable table, const std::string& key, std::string_view value) override {
    tables_[table][key] = value;
  }
  void erase_record(JournalTable table, const std::string& key) override { tables_[table].erase(key); }
  void replace_records(Tables tables) override { tables_ = std::move(tables); }

 private:
  Tables tables_;
};

}  // namespace tgfs
