#include "protocol/overlay/roster.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace tgfs {
namespace {

Result<std::string> restore_names(std::string_view saved) {
  Roster roster;
  return roster.restore_daemons(saved).map([&] { return roster.format_names(roster.get_nodes()); });
}

std::string apply_update(std::string saved, const RosterUpdate& update) {
  if (update.is_snapshot) return update.bytes;
  return saved.append(update.bytes).replace(kRosterFormatHeader.size(), update.seal.size(), update.seal);
}

TEST(RosterTest, OnlyAnUnconfirmedUpdateCanBeMissing) {
  Roster roster;
  roster.expect_node("cn0");
  const std::string snapshot = roster.take_update().value().bytes;
  ASSERT_TRUE(roster.join_daemon({{.name = "cn1", .incarnation = 1}}));
  const RosterUpdate update = roster.take_update().value();
  ASSERT_FALSE(update.is_snapshot);
  for (size_t size = 0; size <= update.bytes.size(); ++size)
    EXPECT_EQ(restore_names(snapshot + update.bytes.substr(0, size)).value(), "cn0") << size;

  const std::string saved = apply_update(snapshot, update);
  EXPECT_EQ(restore_names(saved).value(), "cn[0-1]");
  for (size_t index = 0; index < saved.size(); ++index) {
    EXPECT_FALSE(is_roster_complete(saved.substr(0, index))) << index;
    std::string damaged = saved;
    damaged[index] ^= 1;
    EXPECT_FALSE(is_roster_complete(damaged)) << index;
  }
  ASSERT_TRUE(roster.join_daemon({{.name = "cn2", .incarnation = 1}}));
  EXPECT_FALSE(is_roster_complete(apply_update(snapshot, roster.take_update().value())))
      << "an older copy has replaced the file while its front end ran";
}

TEST(RosterTest, RestoredDaemonsKeepTheirIdsBehindTheEntryOfUnknownNodes) {
  Roster roster;
  roster.set_awaiting_lost_daemons(true);
  ASSERT_TRUE(roster.join_daemon({{.name = "cn1", .incarnation = 1}}));
  roster.set_awaiting_lost_daemons(false);
  roster.resolve_unknown_nodes();
  Roster restored;
  ASSERT_TRUE(restored.restore_daemons(roster.take_update().value().bytes));
  EXPECT_EQ(restored.find_daemon("cn1"), roster.find_daemon("cn1"));
  EXPECT_EQ(restored.format_names(restored.get_nodes()), "cn1");
}

TEST(RosterTest, RecordHasANodeBeforeItsAdmission) {
  Roster roster(/*id=*/1);
  roster.set_max_unrecorded_node_count(1);
  roster.expect_node("cn0");
  EXPECT_FALSE(roster.take_update(std::array{Join{{.name = "cn0", .incarnation = 1}}}).value().record);
  const RosterUpdate update = roster.take_update(std::array{Join{{.name = "cn1", .incarnation = 1}}}).value();
  Roster successor(/*id=*/2);
  successor.apply_record(update.record.value());
  EXPECT_EQ(successor.count_unknown_nodes(), 2U);
}

std::map<std::string, uint64_t> list_generations(const RosterRecord& record) {
  std::map<std::string, uint64_t> generations;
  for (const auto& [generation, runs] : record.node_names) {
    for (const NameRun& run : runs) {
      for (uint32_t index = 0; index < run.count; ++index)
        EXPECT_TRUE(generations.emplace(get_name(run, index), generation).second);
    }
  }
  return generations;
}

TEST(RosterTest, UpdatesHaveTheSameRosterAndRecordAsASnapshot) {
  std::mt19937 random(1);
  Roster roster(/*id=*/1);
  const auto choose_name = [&] {
    const uint64_t number = random() % 120;
    return std::array{fmt::format("cn{}", number), fmt::format("cn{:03}.ib", number),
                      std::string("login")}[number % 3];
  };
  for (int count = 0; count < 20; ++count) roster.expect_node(choose_name());
  std::string saved;
  for (uint64_t step = 1; step < 1000; ++step) {
    const std::array joins{Join{{.name = choose_name(), .incarnation = step}, step}};
    Roster copy = roster;
    copy.request_snapshot();
    const RosterUpdate snapshot = copy.take_update(joins).value();
    const RosterUpdate update = roster.take_update(joins).value();
    ASSERT_EQ(list_generations(update.record.value()), list_generations(snapshot.record.value())) << step;
    ASSERT_EQ(update.record.value().summary.roster, snapshot.record.value().summary.roster);
    saved = apply_update(saved, update);
    roster.confirm_update(update);
    Roster restored;
    ASSERT_TRUE(restored.restore_daemons(saved));
    ASSERT_EQ(restored.get_job_history(), roster.get_job_history());
    ASSERT_EQ(restored.get_summary(), update.record.value().summary.roster) << step;

    if (random() % 4 == 0) std::ignore = roster.remove_daemons(NameSet::parse(choose_name()).value());
    if (random() % 4 == 0) roster.set_job_history(std::to_string(step));
    ASSERT_TRUE(roster.join_daemon(joins.front()));
    if (random() % 4 == 0)
      std::ignore = roster.remove_daemons(NameSet::parse(joins.front().identity.name).value());
  }
}

TEST(RosterTest, JoinThatIsRefusedAfterItsSaveLeavesTheRecord) {
  Roster roster;
  roster.expect_node("cn0");
  ASSERT_TRUE(roster.take_update(std::array{Join{{.name = "cn1", .incarnation = 1}}}));
  roster.expect_node("cn2");
  EXPECT_FALSE(list_generations(roster.take_update().value().record.value()).contains("cn1"));
}

TEST(RosterTest, SizeOfAnUpdateDoesNotDependOnTheRoster) {
  Roster roster;
  for (int index = 0; index < 10'000; ++index) roster.expect_node(fmt::format("cn{}", index));
  ASSERT_TRUE(roster.take_update());
  const std::array joins{Join{{.name = "cn5000", .incarnation = 1}, /*generation=*/1}};
  const RosterUpdate update = roster.take_update(joins).value();
  EXPECT_LE(update.record.value().node_names.at(0).size(), 5U);
  ASSERT_TRUE(roster.join_daemon(joins.front()));
  EXPECT_FALSE(roster.take_update()) << "the admitted join is saved a second time";
  roster.set_job_history("history");
  EXPECT_LT(roster.take_update().value().bytes.size(), 256U);
}

TEST(RosterTest, OnlyJoinsAfterTheAdmissionShowThatANodeIsCutOffFromItsParent) {
  Roster roster;
  Join join{{.name = "cn0", .role = Role::kNode, .incarnation = 1}};
  ASSERT_TRUE(roster.join_daemon({{.name = "relay0", .role = Role::kRelay, .incarnation = 2}}));
  ASSERT_TRUE(roster.join_daemon(join));
  const NodeId relay = roster.find_daemon("relay0"), node = roster.find_daemon("cn0");
  roster.set_parent(node, relay);
  roster.count_plan();
  roster.apply_report({.up = RangeSet::from_value(relay)});
  for (const bool has_been_admitted : {false, true}) {
    join.has_been_admitted = has_been_admitted;
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(roster.join_daemon(join));
    EXPECT_EQ(roster.get_entries()[node].avoids_parent(roster.get_entries()[relay]), has_been_admitted);
  }
}

TEST(RosterTest, SavedRosterStaysSmallWhileADaemonIsReplaced) {
  Roster roster;
  std::string saved;
  for (uint64_t generation = 1; generation <= 1000; ++generation) {
    ASSERT_TRUE(roster.join_daemon({{.name = "cn0", .incarnation = generation}, generation}));
    saved = apply_update(saved, roster.take_update().value());
  }
  EXPECT_LT(saved.size(), 256U);
  Roster restored;
  ASSERT_TRUE(restored.restore_daemons(saved));
  EXPECT_EQ(restored.get_entries().front().generation, 1000U);
}

TEST(RosterTest, ReportedSuspicionOfANodeNeedsConfirmation) {
  Roster roster;
  ASSERT_TRUE(roster.join_daemon({{.name = "cn0", .incarnation = 1}}));
  roster.count_plan();
  const RangeSet node = RangeSet::from_value(0);
  const HealthReport report{.faults = {{node, Health::kSuspect, "no answer"}}};
  roster.apply_report(report);
  EXPECT_TRUE(roster.get_failed_daemons().empty());
  EXPECT_EQ(roster.get_unconfirmed_faults(), node);

  roster.record_unreachable(node, roster.get_plan_number());
  roster.apply_report(report);
  EXPECT_EQ(roster.get_failed_daemons(), node);

  roster.record_replies(node, roster.get_plan_number());
  roster.apply_report(report);
  EXPECT_TRUE(roster.get_failed_daemons().empty());
}

TEST(RosterTest, NewNodesDoNotChangeTheCountOfUnknownNodes) {
  Roster lost(/*id=*/1);
  for (const char* name : {"cn0", "cn1", "cn2"}) lost.expect_node(name);
  Roster roster(/*id=*/2);
  roster.apply_record(lost.take_update().value().record.value());
  ASSERT_TRUE(roster.join_daemon({{.name = "new", .incarnation = 1}}));
  EXPECT_EQ(roster.count_unknown_nodes(), 3U);
  ASSERT_TRUE(roster.join_daemon({{.name = "cn0", .incarnation = 2}}));
  EXPECT_EQ(roster.count_unknown_nodes(), 2U);
}

}  // namespace
}  // namespace tgfs
