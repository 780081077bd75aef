#include "vfs/socket/client_records.h"

#include <algorithm>

#include "base/common/process_state.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs {
namespace {

struct ClientRecord {
  uint64_t namespace_digest = 0;
  std::vector<pid_t> pids;

  TGFS_FIELDS(namespace_digest, pids)
};

}  // namespace

ClientRecords::ClientRecords(StateJournal& journal) : journal_(journal) {
  for (const auto& [key, value] : journal.load_records(JournalTable::kClients)) {
    ClientRecord record = decode_value<ClientRecord>(value).value();
    if (record.namespace_digest == client_protocol::get_pid_namespace_digest()) {
      inherited_clients_[decode_value<uint64_t>(key).value()] = std::move(record.pids);
    } else {
      journal.erase_record(JournalTable::kClients, key);
    }
  }
}

void ClientRecords::save_client(uint64_t key, const std::vector<pid_t>& pids) {
  inherited_clients_.erase(key);
  journal_.put_record(JournalTable::kClients, encode_value(key),
                      encode_value(ClientRecord{client_protocol::get_pid_namespace_digest(), pids}));
}

void ClientRecords::remove_client(uint64_t key) {
  inherited_clients_.erase(key);
  journal_.erase_record(JournalTable::kClients, encode_value(key));
}

std::vector<uint64_t> ClientRecords::take_exited_clients() {
  std::vector<uint64_t> keys;
  for (const auto& [key, pids] : inherited_clients_) {
    if (std::ranges::all_of(pids, has_process_exited)) keys.push_back(key);
  }
  for (const uint64_t key : keys) remove_client(key);
  return keys;
}

}  // namespace tgfs
