// Runs ExitReader against a model of a job with one rank on each node, and with faults between any two calls.
#include "tgfs/stacks/exit_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tgfs::stacks {
namespace {

constexpr uint64_t kRankCount = 4;

struct ModelJob {
  enum class State : uint8_t { kUnstarted, kRunning, kExited };
  struct Rank {
    State state = State::kUnstarted;
    bool is_reachable = true;
    int restart_count = 0;  // Of its node server.
  };

  // Returns whether the next call fails.
  bool advance_state() {
    if (!has_faults) return false;
    Rank& rank = ranks.at(random() % kRankCount);
    const uint64_t action = random() % 16;
    if (action < 6 && rank.state == State::kUnstarted) rank.state = State::kRunning;
    if (action == 6 && rank.state == State::kRunning) rank.state = State::kExited;
    if (action == 7 || action == 8) rank.is_reachable = !rank.is_reachable;
    if (action == 9 && has_restarts) ++rank.restart_count;
    return action == 10;
  }

  // Returns the `restart_count` of each rank that an open finds.
  std::map<uint64_t, int> list_members() const {
    std::map<uint64_t, int> members;
    for (uint64_t index = 0; index < kRankCount; ++index) {
      const Rank& rank = ranks.at(index);
      if (rank.state == State::kRunning && rank.is_reachable) members[index] = rank.restart_count;
    }
    return members;
  }

  std::mt19937 random;
  bool has_restarts = false;
  bool has_faults = true;
  std::array<Rank, kRankCount> ranks;
  RangeSet subscribed_ranks;  // Both files of a group have had them.
};

class ModelGroup : public RankGroup {
 public:
  explicit ModelGroup(ModelJob& job) : job_(job), status_members_(job.list_members()) {}

  Result<RankStates> read_states() override {
    if (job_.advance_state()) return make_error(ETIMEDOUT, "timeout");
    RankStates states;
    for (const auto& [index, restart_count] : status_members_) {
      const ModelJob::Rank& rank = job_.ranks.at(index);
      if (!rank.is_reachable) continue;
      RangeSet& current = rank.state == ModelJob::State::kRunning ? states.live_ranks : states.exited_ranks;
      (rank.restart_count == restart_count ? current : states.stale_ranks).insert(index);
    }
    live_ranks_ = states.live_ranks;
    return states;
  }

  Status open_events() override {
    if (job_.advance_state()) return make_error(EBUSY, "overloaded");
    event_members_ = job_.list_members();
    for (const auto& [index, restart_count] : event_members_) {
      if (live_ranks_.contains(index)) job_.subscribed_ranks.insert(index);
    }
    return {};
  }

  Result<EventBatch> read_events() override {
    if (job_.advance_state()) return make_error(ENOMEM, "the budget is full");
    EventBatch batch;
    for (const auto& [index, restart_count] : event_members_) {
      const ModelJob::Rank& rank = job_.ranks.at(index);
      batch.members.insert(index);
      if (!rank.is_reachable) batch.unreachable_ranks.insert(index);
      if (!rank.is_reachable || rank.restart_count != restart_count) continue;
      batch.ok_ranks.insert(index);
      if (rank.state != ModelJob::State::kExited || delivered_ranks_.contains(index)) continue;
      delivered_ranks_.insert(index);
      batch.events.push_back({"exited", "0", std::to_string(index)});
    }
    return batch;
  }

 private:
  ModelJob& job_;
  std::map<uint64_t, int> status_members_;
  std::map<uint64_t, int> event_members_;
  RangeSet live_ranks_;
  RangeSet delivered_ranks_;
};

TEST(ExitReaderTest, EachExitIsDeliveredOrLostAndOnlyARestartLosesOne) {
  int loss_count = 0;
  for (uint32_t seed = 0; seed < 10000; ++seed) {
    ModelJob job{.random = std::mt19937(seed), .has_restarts = seed % 2 == 1};
    RankNames names;
    RangeSet delivered_ranks;
    ExitReader reader(
        names, [&] { return std::make_unique<ModelGroup>(job); },
        [&](const RankEvent& event, const RangeSet& /*command_ranks*/) {
          delivered_ranks |= names.parse_set(event.members);
        });
    for (int step = 0; step < 30; ++step) {
      const uint64_t action = job.random() % 3;
      if (action == 0) std::ignore = reader.refresh_ranks();
      if (action == 1) std::ignore = reader.read_events();
      if (action == 2) reader.read_found_exits();
    }
    job.has_faults = false;
    for (ModelJob::Rank& rank : job.ranks) rank = {ModelJob::State::kExited, true, rank.restart_count};
    for (uint64_t step = 0; step < 2 * kRankCount; ++step) ASSERT_TRUE(reader.read_events());
    const RangeSet lost_ranks = reader.get_lost_ranks();
    ASSERT_TRUE(reader.get_pending_ranks().empty()) << "seed " << seed;
    ASSERT_TRUE((delivered_ranks | lost_ranks).includes(job.subscribed_ranks)) << "seed " << seed;
    ASSERT_TRUE(job.has_restarts || delivered_ranks.includes(job.subscribed_ranks)) << "seed " << seed;
    ASSERT_TRUE(job.has_restarts || (delivered_ranks & lost_ranks).empty()) << "seed " << seed;
    loss_count += lost_ranks.empty() ? 0 : 1;
  }
  EXPECT_GT(loss_count, 100);
}

}  // namespace
}  // namespace tgfs::stacks
