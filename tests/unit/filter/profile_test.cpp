// The filter `profile`, and its choice of stragglers.
#include <nlohmann/json.hpp>
#include <random>

#include "fixture.h"

namespace tgfs {
namespace {

std::string make_profile(int wait_percent, int sample_count = 1000, std::string_view call = "PMPI_Barrier") {
  return fmt::format("# {} samples.\nmain;{};poll {}\nmain;solve {}\n", sample_count, call, wait_percent,
                     100 - wait_percent);
}

std::string find_stragglers(const std::vector<std::string>& profiles) {
  return nlohmann::json::parse(render_members("profile", profiles)).at("stragglers").at("members");
}

std::string find_stragglers_by_wait(const std::vector<int>& wait_percents, int sample_count = 1000) {
  std::vector<std::string> profiles;
  for (const int percent : wait_percents) profiles.push_back(make_profile(percent, sample_count));
  return find_stragglers(profiles);
}

TEST(Profile, HasEachFramesSumAndExtremes) {
  EXPECT_EQ(
      render_members("profile", {"a;b 3\na 1\n", "a;b 5\na;c 2\n"}),
      R"({"stragglers": {"members": "", "wait_share": 0, "median_wait_share": 0}, "sum_us": 11, "sample_count": 0, "frames": [
    {"frame": "a", "depth": 0, "count": 2, "sum_us": 11, "own_us": 1, "min_us": 4, "min_member": "0", "max_us": 7, "max_member": "1"},
    {"frame": "b", "depth": 1, "count": 2, "sum_us": 8, "own_us": 8, "min_us": 3, "min_member": "0", "max_us": 5, "max_member": "1"},
    {"frame": "c", "depth": 1, "count": 1, "sum_us": 2, "own_us": 2, "min_us": 0, "min_member": "", "max_us": 2, "max_member": "1"}]})");
}

TEST(Profile, EndsAtTheCommunicationCallUnlessAsked) {
  EXPECT_EQ(render_members("profile", {make_profile(30)}, Format::kFolded),
            "main;solve 70\nmain;PMPI_Barrier 30\n");
  EXPECT_EQ(render_members("profile:library_frames=true", {make_profile(30)}, Format::kFolded),
            "main;solve 70\nmain;PMPI_Barrier;poll 30\n");
  EXPECT_THAT(render_members("profile", {make_profile(40), make_profile(0)}, Format::kText),
              testing::StartsWith("stragglers: 1\n"));
}

TEST(Profile, StragglersWaitLessThanTheMedian) {
  EXPECT_EQ(find_stragglers_by_wait({40, 41, 2, 39}), "2");
  EXPECT_EQ(find_stragglers_by_wait({3, 1, 40, 39}), "0-1");
  EXPECT_EQ(find_stragglers_by_wait({60, 45, 1, 62, 58}), "2");
}

TEST(Profile, BalanceIdleManagerAndFewSamplesGiveNoStraggler) {
  EXPECT_EQ(find_stragglers_by_wait({20, 24, 19, 23}), "");
  EXPECT_EQ(find_stragglers_by_wait({95, 1, 2, 1}), "");
  EXPECT_EQ(find_stragglers_by_wait({40, 41, 20, 39}, /*sample_count=*/20), "");
  EXPECT_EQ(find_stragglers({make_profile(90, 1000, "cudaDeviceSynchronize"), make_profile(1)}), "");
}

TEST(Profile, SamplingErrorOfManyEqualMembersGivesNoStraggler) {
  std::mt19937 random(43);
  std::binomial_distribution wait_count(200, 0.5);
  std::vector<int> percents(20000);
  for (int& percent : percents) percent = wait_count(random) / 2;
  EXPECT_EQ(find_stragglers_by_wait(percents, /*sample_count=*/200), "");
  percents[12345] = 10;
  EXPECT_EQ(find_stragglers_by_wait(percents, /*sample_count=*/200), "12345");
}

}  // namespace
}  // namespace tgfs
