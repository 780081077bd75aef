// The processes of this host that have open files. An idle client restores its files only at its next call,
// so a successor needs these records to notice its exit.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "base/common/state_journal.h"

namespace tgfs {

// Each key is a HelloRequest::client_key.
class ClientRecords {
 public:
  // `journal` outlives this object.
  explicit ClientRecords(StateJournal& journal);

  // The client's files end once all `pids` have exited.
  void save_client(uint64_t key, const std::vector<pid_t>& pids);
  void remove_client(uint64_t key);
  // Removes and returns the clients of earlier front ends that have exited before they connected again.
  std::vector<uint64_t> take_exited_clients();
  bool has_inherited_clients() const { return !inherited_clients_.empty(); }

 private:
  StateJournal& journal_;
  std::map<uint64_t, std::vector<pid_t>> inherited_clients_;
};

}  // namespace tgfs
