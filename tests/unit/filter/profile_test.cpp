// The filter `profile`, and its choice of stragglers.
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numbers>
#include <random>

#include "base/evidence/time_shares.h"
#include "fixture.h"

namespace tgfs {
namespace {

// In percent of the time.
struct Use {
  int work = 0;
  int sleep = 0;
  int communication = 0;
  int cpu_wait = 0;
  int hidden_work = 0;
  int helper_wait = 0;
  int helper_work = 0;
  int helper_sleep = 0;
};

// `get_use` takes the index of a period.
std::string make_profile(const std::function<Use(size_t)>& get_use) {
  evidence::TimeShares shares{};
  for (size_t index = 0; index < shares.size(); ++index) {
    const auto [work, sleep, communication, cpu_wait, hidden_work, helper_wait, helper_work, helper_sleep] =
        get_use(index);
    std::ranges::transform(
        std::array{work, sleep, communication, cpu_wait, hidden_work, helper_wait, helper_work, helper_sleep},
        shares[index].begin(), [](int percent) { return static_cast<uint16_t>(10 * percent); });
  }
  return fmt::format("{}main;PMPI_Barrier;poll {}\nmain;solve {}\n", evidence::format_time_shares(shares),
                     get_use(0).communication, 100 - get_use(0).communication);
}

Use make_use(int wait_percent) { return {.work = 100 - wait_percent, .communication = wait_percent}; }

std::string make_profile(int wait_percent) {
  return make_profile([=](size_t /*period*/) { return make_use(wait_percent); });
}

std::string find_stragglers(const std::vector<std::string>& profiles, const char* key = "stragglers") {
  return nlohmann::json::parse(render_members("profile", profiles)).at(key).at("members");
}

std::string find_stragglers_by_use(const std::vector<Use>& uses, const char* key = "stragglers") {
  std::vector<std::string> profiles;
  for (const Use& use : uses) profiles.push_back(make_profile([&](size_t /*period*/) { return use; }));
  return find_stragglers(profiles, key);
}

std::string find_stragglers_by_wait(const std::vector<int>& wait_percents) {
  std::vector<Use> uses;
  std::ranges::transform(wait_percents, std::back_inserter(uses), make_use);
  return find_stragglers_by_use(uses);
}

// Each period has the sampling error of 25 samples.
std::vector<std::string> sample_profiles(size_t member_count, double wait_share, std::mt19937& random) {
  std::binomial_distribution wait_count(25, wait_share);
  std::vector<std::string> profiles(member_count);
  for (std::string& profile : profiles)
    profile = make_profile([&](size_t /*period*/) { return make_use(4 * wait_count(random)); });
  return profiles;
}

TEST(Profile, HasEachFramesSumAndExtremes) {
  EXPECT_EQ(
      render_members("profile", {"a;b 3\na 1\n", "a;b 5\na;c 2\n"}),
      R"({"stragglers": {"members": "", "wait_share": 0, "median_wait_share": 0, "counts_sleep": false, "tested_count": 0, "has_equal_helpers": false}, "cpu_waiters": {"members": "", "share": 0, "median_share": 0, "are_awaited": false}, "sum_us": 11, "sample_count": 0, "frames": [
    {"frame": "a", "depth": 0, "count": 2, "sum_us": 11, "own_us": 1, "min_us": 4, "min_member": "0", "max_us": 7, "max_member": "1", "min_share": 1, "min_share_member": "0", "max_share": 1, "max_share_member": "0"},
    {"frame": "b", "depth": 1, "count": 2, "sum_us": 8, "own_us": 8, "min_us": 3, "min_member": "0", "max_us": 5, "max_member": "1", "min_share": 0.714285, "min_share_member": "1", "max_share": 0.75, "max_share_member": "0"},
    {"frame": "c", "depth": 1, "count": 1, "sum_us": 2, "own_us": 2, "min_us": 0, "min_member": "", "max_us": 2, "max_member": "1", "min_share": 0, "min_share_member": "", "max_share": 0.285714, "max_share_member": "1"}]})");
}

TEST(Profile, SharesAreOfEachMembersOwnTime) {
  EXPECT_THAT(render_members("profile", {"a 500\nb 500\n", "a 100\nb 100\n"}, Format::kText),
              testing::ContainsRegex(R"(50\.0% +50% \(0\) +50% \(0\) +a)"));
}

TEST(Profile, MemberThatCommunicatesMostIsNoStraggler) {
  EXPECT_EQ(find_stragglers_by_use({{.work = 70, .communication = 30}, {.work = 20, .sleep = 80}}), "1");
}

// The members have equal loads with different phases. The profile covers a sixth of their period.
TEST(Profile, DriftingLoadsGiveNoStraggler) {
  for (const size_t member_count : {3, 4, 16}) {
    for (int start = 0; start < 40; ++start) {
      const auto get_load = [&](size_t member, size_t period) {
        const double phase = start / 40.0 + static_cast<double>(member) / static_cast<double>(member_count);
        return 1 + 0.5 * std::sin(2 * std::numbers::pi * (phase + static_cast<double>(period) / 48));
      };
      std::vector<std::string> profiles;
      for (size_t member = 0; member < member_count; ++member) {
        profiles.push_back(make_profile([&](size_t period) {
          double max_load = 0;
          for (size_t other = 0; other < member_count; ++other)
            max_load = std::max(max_load, get_load(other, period));
          return make_use(static_cast<int>(100 * (1 - get_load(member, period) / max_load)));
        }));
      }
      EXPECT_EQ(find_stragglers(profiles), "") << member_count << ' ' << start;
    }
  }
}

TEST(Profile, StragglerThatBecomesSlowerIsNamed) {
  const std::string waiting =
      make_profile([](size_t period) { return make_use(40 + 4 * static_cast<int>(period)); });
  EXPECT_EQ(find_stragglers({waiting, make_profile(0), waiting, waiting}), "1");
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

TEST(Profile, SleepIsAWaitOrWork) {
  const Use polling{.work = 50, .sleep = 50};
  EXPECT_EQ(find_stragglers_by_use({polling, {.work = 100}, polling}), "1");
  EXPECT_EQ(find_stragglers_by_use({make_use(50), make_use(50), {.work = 50, .sleep = 50}}), "2");
  const Use sleeping{.sleep = 50, .communication = 50};
  EXPECT_EQ(find_stragglers_by_use({{.sleep = 100}, sleeping, sleeping}), "0");
}

TEST(Profile, BalanceAndIdleMembersGiveNoStraggler) {
  EXPECT_EQ(find_stragglers_by_wait({20, 24, 19, 23}), "");
  EXPECT_EQ(find_stragglers_by_wait({95, 1, 2, 1}), "");
  EXPECT_EQ(find_stragglers_by_use({{.sleep = 100}, make_use(30), make_use(30)}), "");
  const Use reading{.work = 10, .sleep = 90};
  EXPECT_EQ(find_stragglers_by_use({make_use(60), reading, reading}), "");
  EXPECT_EQ(find_stragglers({"main;solve 9\n", "main;PMPI_Barrier 9\n", "main;PMPI_Barrier 9\n"}), "");
}

TEST(Profile, LackOfACpuIsNoWork) {
  const std::vector<Use> starved = {make_use(50), {.work = 50, .cpu_wait = 50}, make_use(50)};
  EXPECT_EQ(find_stragglers_by_use(starved), "");
  EXPECT_EQ(find_stragglers_by_use(starved, "cpu_waiters"), "1");
  const Use yielding{.work = 20, .communication = 20, .cpu_wait = 60, .hidden_work = 20};
  EXPECT_EQ(find_stragglers_by_use({yielding, {.work = 40, .cpu_wait = 60}, yielding}), "");
  const Use independent{.work = 50, .cpu_wait = 50};
  EXPECT_EQ(find_stragglers_by_use({independent, {.work = 100}, independent}), "");
}

TEST(Profile, WaitForAHelperCountsOnlyIfThatHasMoreWork) {
  const Use early{.work = 20, .communication = 80, .helper_work = 300};
  EXPECT_EQ(find_stragglers_by_use({early, {.work = 100, .helper_wait = 80, .helper_work = 300}, early}), "");
  EXPECT_EQ(find_stragglers_by_use({early, {.work = 100, .helper_wait = 80, .helper_work = 400}, early}),
            "1");
  EXPECT_EQ(find_stragglers_by_use({early, {.work = 100, .helper_wait = 20, .helper_work = 300}, early}),
            "1");
}

TEST(Profile, WaitForAHelperThatIsNeverIdleCountsIfItsSleepsDiffer) {
  const Use other{.work = 40, .communication = 60, .helper_work = 100, .helper_sleep = 400};
  for (const auto& [helper_sleep, expected] :
       {std::pair(650, "1"), {40, "1"}, {400, ""}, {440, ""}, {360, ""}}) {
    const Use blocked{.work = 100, .helper_wait = 60, .helper_work = 100, .helper_sleep = helper_sleep};
    EXPECT_EQ(find_stragglers_by_use({other, blocked, other}), expected) << helper_sleep;
  }
  // The difference is too small to explain the wait.
  const Use early{.work = 40, .communication = 60, .helper_work = 100, .helper_sleep = 5};
  const Use late{.work = 100, .helper_wait = 60, .helper_work = 100, .helper_sleep = 15};
  EXPECT_EQ(find_stragglers_by_use({early, late, early}), "");
}

TEST(Profile, CpuWaitersAreAwaitedOnlyIfTheOthersWaitMuchLonger) {
  const auto find_awaited_members = [](const Use& first_use, const Use& second_use) -> std::string {
    const std::string first = make_profile([&](size_t /*period*/) { return first_use; });
    const std::string second = make_profile([&](size_t /*period*/) { return second_use; });
    const auto waiters =
        nlohmann::json::parse(render_members("profile", {first, first, second, second})).at("cpu_waiters");
    return waiters.at("are_awaited").get<bool>() ? waiters.at("members").get<std::string>() : "";
  };
  const Use starved{.work = 49, .communication = 1, .cpu_wait = 50};
  EXPECT_EQ(find_awaited_members(make_use(51), starved), "2-3");
  EXPECT_EQ(find_awaited_members(starved, starved), "");
  EXPECT_EQ(
      find_awaited_members({.work = 30, .communication = 40, .cpu_wait = 30}, {.work = 30, .cpu_wait = 70}),
      "");
  EXPECT_EQ(find_awaited_members(make_use(2), starved), "");
  EXPECT_EQ(find_awaited_members(make_use(20), {.work = 80, .communication = 10, .cpu_wait = 10}), "");
}

TEST(Profile, TemporaryLoadAmongManyMembersGivesNoStraggler) {
  std::mt19937 random(43);
  std::vector<std::string> profiles = sample_profiles(1000, 0.7, random);
  profiles[7] = make_profile([](size_t period) { return make_use(period < 3 ? 0 : 70); });
  EXPECT_EQ(find_stragglers(profiles), "");
}

TEST(Profile, ChangingLoadOfTheHostHidesNoStraggler) {
  std::vector<std::string> profiles;
  for (size_t member = 0; member < 8; ++member) {
    profiles.push_back(make_profile([&](size_t period) {
      const int time = period < 3 ? 100 : 12;
      const int work = member == 5 ? time : time / 4;
      return Use{.work = work, .communication = time - work, .cpu_wait = 100 - time};
    }));
  }
  EXPECT_EQ(find_stragglers(profiles), "5");
}

// A line with a job's name precedes the shares of its ranks.
TEST(Profile, RecordedJobsHaveTheirStragglers) {
  std::vector<std::pair<std::string, std::vector<std::string>>> jobs;
  std::ifstream file(RECORDED_PROFILES_PATH);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(evidence::kTimeSharesPrefix)) {
      jobs.back().second.push_back(line + "\nmain 1\n");
    } else {
      jobs.push_back({line, {}});
    }
  }
  ASSERT_FALSE(jobs.empty());
  for (const auto& [name, profiles] : jobs) {
    EXPECT_EQ(find_stragglers(profiles), name.starts_with("slow") ? "1" : "") << name;
    EXPECT_THAT(render_members("profile", profiles), testing::HasSubstr(R"("are_awaited": false)")) << name;
  }
}

TEST(Profile, OnePauseAndARotatingLoadGiveNoStraggler) {
  const std::string waiting_once =
      make_profile([](size_t period) { return make_use(period == 3 ? 100 : 0); });
  std::vector<std::string> profiles(1000, waiting_once);
  profiles[7] = make_profile(0);
  EXPECT_EQ(find_stragglers(profiles), "");
  profiles.resize(3);
  for (size_t member = 0; member < profiles.size(); ++member)
    profiles[member] = make_profile([&](size_t period) { return make_use(period / 3 == member ? 0 : 80); });
  EXPECT_EQ(find_stragglers(profiles), "");
}

TEST(Profile, SamplingErrorNamesAMemberInAtMostOnePercentOfJobs) {
  std::mt19937 random(43);
  for (const size_t member_count : {2, 4, 16}) {
    size_t error_count = 0;
    for (int index = 0; index < 500; ++index)
      error_count += find_stragglers(sample_profiles(member_count, 0.5, random)).empty() ? 0 : 1;
    EXPECT_LE(error_count, 5) << member_count;
  }
}

TEST(Profile, SamplingErrorOfManyEqualMembersGivesNoStraggler) {
  std::mt19937 random(43);
  std::vector<std::string> profiles = sample_profiles(20000, 0.5, random);
  EXPECT_EQ(find_stragglers(profiles), "");
  profiles[12345] = sample_profiles(1, 0.1, random).front();
  EXPECT_EQ(find_stragglers(profiles), "12345");
}

TEST(Profile, WaitForADeviceOrAClockIsWork) {
  using enum evidence::TimeUse;
  const auto classify = [](const std::vector<std::string>& frames) {
    return evidence::classify_time_use(frames);
  };
  EXPECT_EQ(classify({"main", "cudaDeviceSynchronize", "sched_yield"}), kWork);
  EXPECT_EQ(classify({"main", "PMPI_Wtime", "clock_gettime"}), kWork);
  EXPECT_EQ(classify({"main", "PMPI_Barrier", "clock_nanosleep"}), kCommunication);
  EXPECT_EQ(classify({"main", "usleep", "clock_nanosleep"}), kSleep);
}

}  // namespace
}  // namespace tgfs
