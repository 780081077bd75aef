// A small session for scripted races. The Checker also checks every operation of each test.
#pragma once

#include <gtest/gtest.h>

#include "simulator/recorder.h"

namespace tgfs::simulation {

// Node N has ranks 2N and 2N+1. The path to sim0 and sim1 is: front end, kUpperRelay, kLeafRelay.
class RaceTest : public testing::Test {
 protected:
  static constexpr HostIndex kLeafRelay = 1;
  static constexpr HostIndex kUpperRelay = 5;
  static constexpr HostIndex kNode0 = 7;
  static constexpr HostIndex kNode1 = 8;

  explicit RaceTest(const LoadLimits& limits = {})
      : cluster_(scheduler_, {.model = {.node_count = 8, .rank_count = 16},
                              .relay_count = 6,
                              .has_preferred_parents = true,
                              .load_limits = limits}) {}

  void SetUp() override {
    // Each test states the exact outcomes, in place of the Checker's rule for healthy members.
    recorder_.get_history().impaired_until = kNever;
    cluster_.launch();
    ASSERT_EQ(cluster_.get_parent_host(kNode1), kLeafRelay);
    ASSERT_EQ(cluster_.get_parent_host(kLeafRelay), kUpperRelay);
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  const Operation& wait_for_result(const Operation& operation) {
    EXPECT_TRUE(scheduler_.run_until([&] { return operation.has_returned(); }, 1min));
    return operation;
  }
  Group& open_group(const GroupSpec& spec = {}) { return *wait_for_result(recorder_.open_group(spec)).group; }

  // Waits for `operation`, and returns its members by outcome, such as "failed=0-1 ok=2-15".
  std::string get_outcomes(const Operation& operation) {
    std::map<std::string, std::vector<std::string>> members_by_outcome;
    for (const auto& [member, outcome] : wait_for_result(operation).outcomes)
      members_by_outcome[outcome].push_back(member);
    std::string text;
    for (const auto& [outcome, members] : members_by_outcome) {
      text += fmt::format("{}{}={}", text.empty() ? "" : " ", outcome, fold_names(members));
    }
    return text;
  }
  Duration get_latency(const Operation& operation) {
    return wait_for_result(operation).return_time - operation.issue_time;
  }

  uint64_t get_counter(std::string_view name) {
    const Counters counters = cluster_.get_front_end().get_counters();
    return std::ranges::find(counters, name, &Counters::value_type::first)->second;
  }

  ModelProcess& get_process(uint32_t rank) { return model_.get_latest_process(rank); }
  void pause_daemon(HostIndex host) { cluster_.get_daemon(host).pause(); }
  void resume_daemon(HostIndex host) { cluster_.get_daemon(host).resume(); }
  void restart_daemon(HostIndex host) {
    cluster_.crash_daemon(host);
    cluster_.start_daemon(host);
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_;
  Recorder recorder_{scheduler_, cluster_};
  Model& model_ = cluster_.get_model();
  Network& network_ = cluster_.get_network();
};

}  // namespace tgfs::simulation
