// The state that a front end leaves to its successor: which groups are open, the owners of leases, named
// groups, reports and credentials.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/codec.h"

namespace tgfs {

enum class JournalTable : uint8_t { kLineage, kHandles, kLeaseOwners, kNamedGroups, kReports, kCredentials };

inline constexpr std::array kJournalTables{JournalTable::kLineage,     JournalTable::kHandles,
                                           JournalTable::kLeaseOwners, JournalTable::kNamedGroups,
                                           JournalTable::kReports,     JournalTable::kCredentials};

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

  virtual ~StateJournal() = default;

  virtual Records load_records(JournalTable /*table*/) const { return {}; }
  virtual void put_record(JournalTable /*table*/, const std::string& /*key*/, std::string_view /*value*/) {}
  virtual void erase_record(JournalTable /*table*/, const std::string& /*key*/) {}
  virtual void clear_records() {}
};

class MemoryJournal : public StateJournal {
 public:
  Records load_records(JournalTable table) const override {
    return tables_.contains(table) ? tables_.at(table) : Records();
  }
  void put_record(JournalTable table, const std::string& key, std::string_view value) override {
    tables_[table][key] = value;
  }
  void erase_record(JournalTable table, const std::string& key) override { tables_[table].erase(key); }
  void clear_records() override { tables_.clear(); }

 protected:
  const std::map<JournalTable, Records>& get_tables() const { return tables_; }

 private:
  std::map<JournalTable, Records> tables_;
};

}  // namespace tgfs
