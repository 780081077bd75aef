// Runs StallTracker on virtual time against jobs whose state in each second is known.
#include "tgfs/stacks/stall_tracker.h"

#include <gmock/gmock.h>

#include <random>

namespace tgfs::stacks {
namespace {

using diagnosis::Verdict;
using std::chrono::seconds;
using Kind = StallEvent::Kind;

constexpr int kTimeout = 10;

// One character a second. A job with an earlier name has more ranks.
//   ` ` absent   `w` works   `s` stalled   `h` hung   `c` changes without progress   `t` a rank times out
//   `n` stalled, and a rank gets a new process
//   `e` an event that keeps its window from proving a hang   `u` one that keeps it in need of samples
//   `l` a loop whose window needs 9 s
using Timelines = std::map<std::string, std::string>;

struct TimedEvent {
  int time = 0;
  StallEvent event;
};

// `states` are those of a job during a window.
WindowSample diagnose_window(std::string_view states, Duration duration) {
  const auto has_state = [&](char state) { return states.find(state) != std::string_view::npos; };
  WindowSample sample{.duration = duration,
                      .is_outdated = states.substr(1).find('n') != std::string_view::npos};
  if (has_state('w')) {
    sample.verdict = Verdict::kProgressing;
  } else if (duration == Duration() || states.back() == 't' || has_state('u') ||
             (has_state('l') && duration < seconds(9))) {
    sample.is_decidable = true;
  } else if (!has_state('c')) {
    sample.verdict = states.back() == 'h' && !has_state('e') ? Verdict::kHung : Verdict::kStalled;
  }
  return sample;
}

// Returns the events up to the end of the timelines or the first total hang, without repetitions.
std::vector<TimedEvent> run_watch(const Timelines& timelines) {
  StallTracker tracker{seconds(kTimeout)};
  const auto get_second = [](TimePoint time) {
    return static_cast<size_t>(time.time_since_epoch() / seconds(1));
  };
  std::map<std::string, TimePoint> window_times;
  std::vector<TimedEvent> events;
  for (TimePoint now; get_second(now) < timelines.begin()->second.size();
       now = std::max(now + std::chrono::milliseconds(10), tracker.get_next_round_time(now))) {
    const size_t second = get_second(now);
    std::set<std::string> jobs;
    for (const auto& [job, states] : timelines) {
      if (states.at(second) != ' ') jobs.insert(job);
    }
    std::erase_if(window_times, [&](const auto& entry) { return !jobs.contains(entry.first); });
    tracker.set_jobs(now, jobs);
    for (const std::string& job : jobs) {
      if (!tracker.needs_sample(now, job)) continue;
      const TimePoint start_time = window_times.try_emplace(job, now).first->second;
      const size_t start = get_second(start_time);
      WindowSample sample =
          diagnose_window(timelines.at(job).substr(start, second - start + 1), now - start_time);
      sample.rank_count = 'z' - job.front();
      if (!tracker.add_sample(now, job, sample)) window_times.erase(job);
    }
    const StallEvent event = tracker.take_event(now);
    const bool is_repeated = !events.empty() && !event.needs_report &&
                             events.back().event.kind == event.kind && events.back().event.job == event.job &&
                             events.back().event.is_total == event.is_total;
    if (event.kind != Kind::kNone && !is_repeated) events.push_back({static_cast<int>(second), event});
    if (event.kind == Kind::kHang && event.is_total) break;
  }
  return events;
}

// Expands `3w 20s` to 3 and 20 such characters. `_` is a space.
std::string expand_states(const std::string& text) {
  std::istringstream stream(text);
  std::string states;
  size_t count = 0;
  for (char state = 0; stream >> count >> state;) states.append(count, state == '_' ? ' ' : state);
  return states;
}

struct Scenario {
  std::string name;
  Timelines timelines;
  std::string expected_events;
};

class StallTrackerTest : public testing::TestWithParam<Scenario> {};

TEST_P(StallTrackerTest, GivesTheExpectedEvents) {
  static const std::map<Kind, std::string> names = {
      {Kind::kStall, "stall"}, {Kind::kHang, "hang"}, {Kind::kStallEnd, "end"}};
  Timelines timelines = GetParam().timelines;
  for (auto& [job, states] : timelines) states = expand_states(states);
  std::vector<std::string> events;
  for (const auto& [time, event] : run_watch(timelines))
    events.push_back(fmt::format("{} {}{}({}{})", time,
                                 event.is_total || event.kind == Kind::kStallEnd ? "" : "partial_",
                                 names.at(event.kind), event.job, event.needs_report ? "+report" : ""));
  EXPECT_EQ(fmt::to_string(fmt::join(events, ", ")), GetParam().expected_events);
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, StallTrackerTest,
    testing::Values(
        Scenario{"Work", {{"a", "60w"}}, ""}, Scenario{"ShortStalls", {{"a", "9s 1w 9h 1w 9s 1w"}}, ""},
        Scenario{"Hang", {{"a", "60h"}}, "10 hang(a+report)"},
        Scenario{"HangAfterWork", {{"a", "5w 60h"}}, "16 hang(a+report)"},
        Scenario{"HangAfterChange", {{"a", "5c 60h"}}, "16 hang(a+report)"},
        Scenario{"OneReportForLongStall", {{"a", "200s"}}, "10 stall(a+report)"},
        Scenario{"TwoStalls", {{"a", "15s 5w 30s"}}, "10 stall(a+report), 16 end(a), 30 stall(a+report)"},
        Scenario{"StallBecomesHang", {{"a", "21s 60h"}}, "10 stall(a+report), 30 hang(a+report)"},
        Scenario{"HangAfterStrayEvent", {{"a", "1e 60h"}}, "10 stall(a+report), 20 hang(a+report)"},
        Scenario{"HangAfterIncomparableSample", {{"a", "1u 60h"}}, "14 hang(a+report)"},
        Scenario{"SlowLoop", {{"a", "60l"}}, "20 stall(a+report)"},
        Scenario{"ShortStopOfStalledJob", {{"a", "21s 8h 30s"}}, "10 stall(a+report)"},
        Scenario{"TimeoutOfRankKeepsWindow", {{"a", "5s 2t 10s 2t 30s"}}, "10 stall(a+report)"},
        Scenario{"NewProcessRestartsWindow", {{"a", "5h 1n 30h"}}, "16 hang(a+report)"},
        Scenario{"IdleStepBesideWork", {{"a", "60s"}, {"b", "60w"}}, "10 partial_stall(a+report)"},
        Scenario{"IdleStepBesideSlowStep",
                 {{"a", "36s"}, {"b", "1w 8s 1w 8s 1w 8s 1w 8s"}},
                 "10 partial_stall(a+report)"},
        Scenario{"IdleStepBetweenShortSteps",
                 {{"a", "40s"}, {"b", "3s 7_ 3s 7_ 3s 7_ 3s 7_"}},
                 "10 partial_stall(a+report)"},
        Scenario{"IdleStepAlone", {{"a", "60s"}, {"b", "5w 55_"}}, "10 partial_stall(a+report), 16 stall(a)"},
        Scenario{"SmallIdleStepBesideWork", {{"a", "60w"}, {"b", "60s"}}, ""},
        Scenario{"HangBeforeStallOfLargerStep",
                 {{"a", "20w 40s"}, {"b", "60h"}},
                 "10 partial_hang(b+report), 30 hang(b)"},
        Scenario{"StallOfAllStepsNamesLargest", {{"a", "60s"}, {"b", "60s"}}, "10 stall(a+report)"},
        Scenario{"HangBesideIdleStep", {{"a", "60s"}, {"b", "60h"}}, "10 hang(b+report)"},
        Scenario{"HangBesideWork", {{"a", "60h"}, {"b", "30w 30_"}}, "10 partial_hang(a+report), 40 hang(a)"},
        Scenario{"HangBesideUndeterminedStep", {{"a", "60h"}, {"b", "60c"}}, "10 partial_hang(a+report)"},
        Scenario{"HangOfLaterStep", {{"a", "5w 55_"}, {"b", "20_ 40h"}}, "30 hang(b+report)"}),
    [](const auto& info) { return info.param.name; });

TEST(StallTrackerModelTest, EventsMatchRandomTimelines) {
  std::map<Kind, int> event_counts;
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    Timelines timelines;
    for (size_t count = 1 + random() % 3; timelines.size() < count;) {
      std::string& states = timelines[std::string(1, static_cast<char>('a' + timelines.size()))];
      while (states.size() < 150) states.append(3 + random() % 30, " wsshhcte"[random() % 9]);
      states.resize(150);
      states.append(3, states.back());  // Each state outlasts the interval of the samples.
      states.append(60, 'h');
    }
    SCOPED_TRACE(testing::PrintToString(timelines));
    const std::vector<TimedEvent> events = run_watch(timelines);
    ASSERT_FALSE(events.empty());
    ASSERT_EQ(events.back().event.kind, Kind::kHang);
    EXPECT_LE(events.back().time, 153 + 2 * kTimeout + 4);
    std::string last_report;
    for (const auto& [time, event] : events) {
      ++event_counts[event.kind];
      if (event.kind == Kind::kStallEnd) continue;
      if (event.needs_report) last_report = event.job;
      ASSERT_TRUE(!event.is_total || last_report == event.job);
      ASSERT_TRUE(event.kind != Kind::kHang || timelines[event.job][time] == 'h');
      for (const auto& [job, states] : timelines) {
        if (!event.is_total && job != event.job) continue;
        const std::string recent_states = states.substr(time - kTimeout + 1, kTimeout);
        ASSERT_THAT(recent_states, testing::MatchesRegex(" +|[shte]*[she]")) << job << " at " << time;
      }
    }
  }
  EXPECT_EQ(event_counts.size(), 3);
}

}  // namespace
}  // namespace tgfs::stacks
