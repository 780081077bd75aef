// A client of a FrontEndPair, which checks the promises for its own groups. It moves to any front end of its
// term or a later one, even while the previous one runs its calls, so it covers forwarded and remote clients.
#pragma once

#include <set>

#include "front_end_pair.h"

namespace tgfs::simulation {

class RoamingClient;

// What the clients of one run share.
struct RoamingHistory {
  struct Write {
    const RoamingClient* client = nullptr;
    std::set<uint32_t> member_ranks;
    std::set<uint32_t> failed_ranks;
    OperationIndex first_later_write = SIZE_MAX;  // The first one that was issued after this one's return.
  };

  // Checks the write `index`, which is about to take effect.
  void check_effect(Scheduler& scheduler, const ModelProcess& process, OperationIndex index) const;

  std::deque<Write> writes;
  std::set<uint32_t> complete_ranks;  // Those of the complete opens so far.
  std::map<std::string, uint64_t> counts;
};

class RoamingClient {
 public:
  RoamingClient(Scheduler& scheduler, FrontEndPair& pair, Model& model, RoamingHistory& history)
      : scheduler_(scheduler), pair_(pair), model_(model), history_(history) {}

  // Issues a random call, unless one is pending. Without a front end, tries to reach one.
  void run_action();
  // Moves to the front end of `side`, if that is allowed. A pending write is recovered there.
  void connect(size_t side);
  void open_group();
  void write_group();

  bool is_idle() const { return !is_pending_; }
  bool has_group() const { return handle_.has_value(); }
  bool was_last_result_complete() const { return was_complete_; }

 private:
  GroupService& get_service() { return connection_->front_end->get_group_service(); }
  // Returns a callback that checks the deadline, and does nothing once the client has moved.
  template <typename Value>
  Callback<Value> begin_call(std::function<void(Result<Value>)> on_done);
  void send_write(bool is_recovery);
  void read_group();
  // Returns the ranks by outcome.
  std::map<std::string, std::set<uint32_t>> check_accounting(const Report& report);

  Scheduler& scheduler_;
  FrontEndPair& pair_;
  Model& model_;
  RoamingHistory& history_;
  Incumbent* connection_ = nullptr;
  std::set<const Incumbent*> past_connections_;
  Path path_;
  std::optional<GroupHandle> handle_;
  std::string checkpoint_;
  std::set<uint32_t> member_ranks_;
  std::optional<OperationIndex> pending_write_;
  uint64_t last_operation_ = 0;
  bool is_pending_ = false;
  bool was_complete_ = false;
};

}  // namespace tgfs::simulation
