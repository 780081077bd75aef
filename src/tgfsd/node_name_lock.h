// Finds a daemon on this host however it was started, so that two node servers of one name do not control the
// same processes, and `tgfs down` ends a paused one.
//
// A daemon holds a lock for each of its IDs until it exits. Other users see only a digest of an ID, and
// cannot reserve it.
#pragma once

#include <vector>

#include "provider/process/process.h"
#include "runtime/session/session_key.h"

namespace tgfs {

std::string format_incarnation_lock_id(uint64_t incarnation);
// Held by a node server that has no session tag, for its StopHolder::session.
std::string format_session_lock_id(uint64_t stop_session);
// Stands for the session's ID among daemons that know only its key and address. It does not reveal the key.
std::string compute_session_fingerprint(const SessionKey& key, std::string_view join_address);
// Returns the session tag of the daemons of the node `name`. `session_id` can be a fingerprint.
std::string format_server_id(std::string_view session_id, std::string_view name);

Status acquire_daemon_lock(std::string_view lock_id);
// Returns the other daemons of this user that have the lock.
std::vector<process::ProcessPointer> find_lock_holders(std::string_view lock_id);
// Sends them each signal in turn, and waits briefly for their exit after each.
void end_lock_holders(std::string_view lock_id, std::initializer_list<int> signal_numbers);
// Ends the holders of the lock, and takes it.
Status acquire_node_name(std::string_view lock_id, std::initializer_list<int> signal_numbers);

}  // namespace tgfs
