// The processes on a standby's host that have connections to the primary, which cannot see their PIDs. An
// idle client connects again only at its next call, so its exit after the end of its stream shows only here.
#pragma once

#include <map>
#include <optional>

#include "tgfsd/shared_journal.h"
#include "vfs/socket/client_records.h"

namespace tgfs {

class StandbyClients {
 public:
  // `storage` outlasts this process, and is not replicated.
  explicit StandbyClients(const JournalStorage& storage)
      : journal_(storage), records_(std::in_place, journal_) {}

  // `bytes` continue the requests of `stream`, and are empty at its end. The PIDs are of its creator and
  // sender.
  void record_requests(uint64_t id, std::string_view bytes, const std::vector<pid_t>& pids);
  // All streams have ended with the link.
  void suspend_streams();
  // Returns the requests that release the clients that have exited without a stream, or an empty string.
  std::string take_release_requests();
  // For a takeover: the front end then awaits their exits.
  void move_records(StateJournal& journal);

 private:
  struct Stream {
    std::string frame;          // The start of the next request.
    uint64_t skipped_size = 0;  // Of a large request's body.
    uint64_t client_key = 0;    // 0 if the files do not end with the processes.
    std::vector<pid_t> pids;    // In `records_`.
  };

  void record_request(Stream& stream, std::string_view body);

  SharedJournal journal_;
  std::optional<ClientRecords> records_;
  std::map<uint64_t, Stream> streams_;
};

}  // namespace tgfs
