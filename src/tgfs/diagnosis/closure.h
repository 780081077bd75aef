// The proof of a hang: a set of waits that only members of the set, stopped threads or dead ranks can end.
#pragma once

#include "tgfs/diagnosis/diagnosis.h"

namespace tgfs::diagnosis {

// Whether the main thread waits for a cycle of threads that each hold the mutex or GIL that the previous one
// awaits, or are joined by it. That set is closed, whatever the other threads and ranks do.
bool has_lock_cycle(const evidence::Evidence& evidence);

// Returns, for the ranks of each class whose waits are not closed, what may end one of them. The job's
// threads are one closed set if it returns nothing, and no pending operations match.
std::vector<Remark> list_unknown_wakers(std::span<const EvidenceClass> classes);

}  // namespace tgfs::diagnosis
