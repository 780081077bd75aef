#include "protocol/standby/roster_records.h"

namespace tgfs {
namespace {

struct UpdateRecord {
  std::string_view bytes;
  std::string_view seal;
  bool is_snapshot = false;

  TGFS_FIELDS(bytes, seal, is_snapshot)
};

// In JournalTable::kReplica, which is not replicated. Its value is a key of JournalTable::kRoster.
constexpr const char* kUnresolvedKey = "unresolved_roster_update";

}  // namespace

// Invariant: after each single change, the records from the last snapshot on are a complete roster.
void put_roster_update(StateJournal& journal, const RosterUpdate& update) {
  const auto table = journal.get_tables().find(JournalTable::kRoster);
  const bool is_first = table == journal.get_tables().end() || table->second.empty();
  const std::string key =
      fmt::format("{:020}", is_first ? 0 : std::stoull(table->second.rbegin()->first) + 1);
  journal.put_record(JournalTable::kReplica, kUnresolvedKey, key);
  journal.put_record(JournalTable::kRoster, key,
                     encode_value(UpdateRecord{update.bytes, update.seal, update.is_snapshot}));
}

void resolve_roster_update(StateJournal& journal, bool should_keep) {
  const std::string key = journal.load_records(JournalTable::kReplica)[kUnresolvedKey];
  if (key.empty()) return;
  if (!should_keep) journal.erase_record(JournalTable::kRoster, key);
  journal.erase_record(JournalTable::kReplica, kUnresolvedKey);
  if (!should_keep) return;
  const StateJournal::Records& records = journal.get_tables().at(JournalTable::kRoster);
  if (!decode_value<UpdateRecord>(records.at(key)).value().is_snapshot) return;
  while (records.size() > 1) journal.erase_record(JournalTable::kRoster, std::string(records.begin()->first));
}

std::string load_journal_roster(const StateJournal& journal) {
  const std::string unresolved_key = journal.load_records(JournalTable::kReplica)[kUnresolvedKey];
  std::string roster;
  for (const auto& [key, value] : journal.load_records(JournalTable::kRoster)) {
    if (key == unresolved_key) continue;
    const UpdateRecord update = decode_value<UpdateRecord>(value).value();
    if (update.is_snapshot) roster.clear();
    if (!update.is_snapshot && roster.empty()) continue;  // Its snapshot was erased for a later one.
    roster += update.bytes;
    roster.replace(kRosterFormatHeader.size(), update.seal.size(), update.seal);
  }
  return roster;
}

}  // namespace tgfs
