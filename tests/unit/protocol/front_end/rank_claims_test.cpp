// Compares the ambiguous members of random opens with those of a model that counts each rank's nodes.
#include <gtest/gtest.h>

#include <random>

#include "protocol/front_end/membership_builder.h"

namespace tgfs {
namespace {

constexpr uint32_t kNodeCount = 6;
constexpr uint32_t kRanksPerNode = 4;

struct ModelMember {
  std::string name;
  QualifiedRank rank;
};

struct ModelOpen {
  std::map<QualifiedRank, std::set<NodeId>> claiming_nodes;
  std::vector<ModelMember> members;
  std::vector<std::string> states;
};

// The placement is block or cyclic, except for some ranks. A rank has up to two members, in up to two places.
ModelOpen draw_open(std::mt19937& random) {
  const bool is_cyclic = random() % 2 == 0;
  const auto is_irregular = [&random, period = 2 + random() % 60] { return random() % period == 0; };
  ModelOpen open;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    ClaimBuilder claims;
    std::vector<ModelMember> candidates;
    for (uint32_t index = 0; index < kRanksPerNode; ++index) {
      const uint32_t number = is_cyclic ? index * kNodeCount + node : node * kRanksPerNode + index;
      const QualifiedRank rank{is_irregular() ? "other" : "job",
                               is_irregular() ? static_cast<uint32_t>(random() % 24) : number};
      claims.add_claim(rank);
      open.claiming_nodes[rank].insert(node);
      for (uint32_t copy = 0, count = is_irregular() ? random() % 3 : 1; copy < count; ++copy) {
        claims.add_member(rank, candidates.size());
        candidates.push_back({std::to_string(number + 100 * copy), rank});
      }
    }
    // As `where` does.
    OpenRecord record;
    std::vector<std::optional<uint32_t>> new_indexes;
    const size_t first_member = open.members.size();
    for (const ModelMember& candidate : candidates) {
      new_indexes.emplace_back();
      if (is_irregular()) continue;
      new_indexes.back() = open.members.size() - first_member;
      open.members.push_back(candidate);
      append_name(record.members, candidate.name);
    }
    record.ranks.claims =
        renumber_members(claims.build_claims(7), 7, new_indexes).build_claims(get_claim_base(record.members));
    open.states.push_back(encode_open_state(node, std::move(record)));
  }
  return open;
}

TEST(RankClaimsTest, ExactlyTheMembersOfRanksWithOneNodeRemain) {
  Roster roster;
  for (NodeId node = 0; node < kNodeCount; ++node) roster.expect_node(fmt::format("cn{}", node));
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    JobHistory history(roster);
    for (int open_count = 0; open_count < 2; ++open_count) {
      const ModelOpen open = draw_open(random);
      std::vector<std::string> unique_names;
      std::vector<std::string> ambiguous_names;
      for (const auto& [name, rank] : open.members)
        (open.claiming_nodes.at(rank).size() == 1 ? unique_names : ambiguous_names).push_back(name);
      MembershipBuilder builder;
      const std::vector<std::string_view> states(open.states.begin(), open.states.end());
      ASSERT_TRUE(builder.add_records(merge_open_states(states).value()));
      ASSERT_TRUE(builder.finish_records(roster));
      const Membership membership = builder
                                        .build_membership(parse_path("views/ranks/@all").value(), roster,
                                                          history, {kNodeCount, roster.get_nodes()})
                                        .value();
      const NameTable& names = membership.table.names;
      ASSERT_EQ(names.format_names(RangeSet::from_range(0, names.size())), fold_names(unique_names)) << seed;
      ASSERT_EQ(membership.undecided.missing_members.names, fold_names(ambiguous_names)) << seed;
    }
  }
}

TEST(RankClaimsTest, ClaimsOfARegularPlacementTakeConstantSpace) {
  for (const bool is_cyclic : {false, true}) {
    std::vector<std::string> states;
    for (NodeId node = 0; node < 1000; ++node) {
      const NameRun ranks{
          .first = is_cyclic ? node : node * 32, .stride = is_cyclic ? 1000U : 1, .count = 32};
      ClaimBuilder claims;
      for (uint32_t index = 0; index < ranks.count; ++index)
        claims.add_member({"job", static_cast<uint32_t>(ranks.first) + index * ranks.stride}, index);
      states.push_back(
          encode_open_state(node, {.members = {ranks}, .ranks = {claims.build_claims(ranks.first)}}));
    }
    EXPECT_LT(merge_open_states(std::vector<std::string_view>(states.begin(), states.end())).value().size(),
              48);
  }
}

}  // namespace
}  // namespace tgfs
