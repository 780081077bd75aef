// `results/`: the reports of the latest writes.
//
// Invariant: for a client that has written, `last` is the report of its latest write, or an error.
#pragma once

#include <map>

#include "base/common/chunked_content.h"
#include "vfs/namespace/subtree.h"

namespace tgfs {

struct StoredReport {
  uint64_t operation = 0;
  ChunkedContent content;
  ClientId client_id = 0;
};

tl::unexpected<Error> make_lost_report_error();

class ResultStore final : public Subtree {
 public:
  // Of the clients whose latest report is gone. Beyond that, no client gets another's report as `last`.
  static constexpr size_t kMaxLostClientCount = 4096;

  // Starts with the reports in `journal`.
  ResultStore(std::shared_ptr<MemoryBudget> budget, std::shared_ptr<StateJournal> journal);

  // The write has happened, so its report is never refused. The oldest reports are dropped beyond 1/32 of the
  // budget, and the clients' latest ones only beyond half of that.
  std::shared_ptr<StoredReport> add_report(uint64_t operation, const ChunkedContent& content,
                                           ClientId client_id);
  // For a write that returned without a response at `return_time`. `operation` is a new number.
  void add_unknown_report(uint64_t operation, std::string_view content, ClientId client_id,
                          TimePoint return_time);
  // A standby may lack the last reports of its primary, which no write waits for. So after a takeover, a
  // client has a `last` only once it has written again.
  void begin_term(uint64_t term);
  // Returns the number of the client's own latest report, or 0.
  uint64_t get_last_operation(ClientId client_id) const;
  // For a write that has returned before its report exists.
  void record_lost_write(ClientId client_id);
  // The result stands for a writable file of a client that may exit before it has passed on an unknown
  // report. After a crash, the client has no `last` until it restores a file or writes again.
  std::shared_ptr<const void> add_writer(ClientId client_id, bool is_restored);

  void stat_path(const Path& path, Callback<FileStatus> on_done) override;
  void list_directory(const Path& path, Callback<Listing> on_done) override;
  // The saved state of the file is the number of its report.
  void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) override;

 private:
  struct Client {
    std::optional<uint64_t> last_index;        // In `reports_`.
    TimePoint return_time = TimePoint::min();  // Of that write.
    uint64_t min_operation = 0;                // Its earlier writes have returned without a response.
    size_t writer_count = 0;
    bool has_lost_report = false;
    bool has_lost_writer = false;  // With an earlier front end.
    std::string_view saved_state;  // Empty without a record in the journal.
  };

  std::shared_ptr<StoredReport> insert_report(uint64_t operation, const ChunkedContent& content,
                                              ClientId client_id, bool is_last);
  void drop_old_reports();
  void record_forgotten_clients();
  void set_last_index(Client& client, std::optional<uint64_t> index);
  // Saves the client's state in the journal, and forgets a client that has none.
  void save_client(ClientId client_id);
  Result<std::shared_ptr<StoredReport>> find_report(const Path& path) const;
  Result<std::shared_ptr<StoredReport>> find_last_report(const Path& path) const;

  std::map<uint64_t, std::shared_ptr<StoredReport>> reports_;  // By index, in order of completion.
  std::map<ClientId, Client> clients_;
  uint64_t total_bytes_ = 0;
  uint64_t last_report_bytes_ = 0;  // Of the clients' latest reports.
  size_t last_report_count_ = 0;
  uint64_t next_index_ = 0;  // Continues that of earlier front ends. It is the key in the journal.
  uint64_t term_ = 0;
  bool has_forgotten_clients_ = false;
  std::shared_ptr<MemoryBudget> budget_;
  std::shared_ptr<StateJournal> journal_;
};

}  // namespace tgfs
