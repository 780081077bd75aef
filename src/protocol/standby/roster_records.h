// The roster as records of the journal, so that it is replicated with the rest and a successor needs no disk.
#pragma once

#include "base/common/state_journal.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

// Unless `update` is a snapshot, `journal` must have its predecessor. Until `resolve_roster_update`, a
// successor with this same journal ignores the update, whose daemons it would admit without a commit. One
// with a copy has it, because it may be committed.
void put_roster_update(StateJournal& journal, const RosterUpdate& update);
// Keeps the latest update, or else erases it. Does nothing if that is resolved.
void resolve_roster_update(StateJournal& journal, bool should_keep);
// Returns FrontEndConfig::saved_roster, which is empty if `journal` has no roster.
std::string load_journal_roster(const StateJournal& journal);

}  // namespace tgfs
