#include "provider/process/evidence/state_history.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <bit>

#include "provider/process/capture/thread_capture.h"
#include "provider/process/evidence/page_sample.h"

namespace tgfs::process {
namespace {

class PageSampleTest : public testing::Test {
 protected:
  ProcessPointer process_ = Process::open(getpid()).value();
  ModuleCache modules_;
  AddressSpace address_space_ = open_address_space(*process_, modules_).value();
};

TEST_F(PageSampleTest, FollowsTrafficToPagesThatBecomeResident) {
  const size_t page_bytes = getpagesize();
  void* mapping = mmap(nullptr, 2 * page_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const auto start = reinterpret_cast<uint64_t>(mapping);
  auto* bytes = static_cast<volatile char*>(mapping);
  bytes[0] = 1;
  PageSample sample(address_space_.get_memory(),
                    {{start, start + 2 * page_bytes, MemoryBlock::Owner::kShared}});
  bytes[0] = 2;
  for (char value = 1; value <= 4; ++value) {
    bytes[page_bytes] = value;
    sample.add_round(address_space_.get_memory());
  }
  EXPECT_EQ(sample.shared_round_count, 2);
  munmap(mapping, 2 * page_bytes);
}

TEST_F(PageSampleTest, FollowsTheWordsOfAPageThatChanges) {
  alignas(4096) static volatile double residual = 1;
  const auto start = reinterpret_cast<uint64_t>(&residual);
  residual = 1;
  PageSample sample(address_space_.get_memory(),
                    {{start, start + sizeof(residual), MemoryBlock::Owner::kGlobals}});
  for (int round = 0; round < 4; ++round) {
    residual = residual * 0.9;
    sample.add_round(address_space_.get_memory());
  }
  EXPECT_EQ(sample.global_values.get_change(3), Change::kValues);
  EXPECT_EQ(sample.new_state_count, 4);
}

uint64_t get_bits(double value) { return std::bit_cast<uint64_t>(value); }

// The samples are 0.3 s apart. Each row has the values of one word.
Change classify_words(std::vector<std::vector<uint64_t>> rows, uint32_t min_change_count = 1) {
  ValueHistory history;
  for (uint32_t round = 0; round < rows.front().size(); ++round) {
    StateSample sample{.time = TimePoint() + round * std::chrono::milliseconds(300)};
    for (const auto& values : rows) sample.words.push_back({sample.words.size(), values[round]});
    history.add_sample(round, sample);
  }
  return history.get_change(min_change_count);
}

TEST(ValueHistoryTest, TellsCountersAndClocksFromResults) {
  const uint64_t now = std::time(nullptr);
  constexpr uint64_t kCount = uint64_t{1} << 35;
  EXPECT_EQ(classify_words({{8}}), Change::kUnknown);
  EXPECT_EQ(classify_words({{8, 8}}), Change::kNone);
  EXPECT_EQ(classify_words({{now - 1, now}, {900, 70}}), Change::kCyclic);
  EXPECT_EQ(classify_words({{get_bits(5.1), get_bits(5.4), get_bits(5.7)}}), Change::kCyclic);
  EXPECT_EQ(classify_words({{now * 1000, now * 1000 + 300}}), Change::kCyclic);
  EXPECT_EQ(classify_words({{kCount, kCount + 300'000'000}}), Change::kCyclic);
  // A counter can have the rate of a clock, so such a word is a change, but no second counter.
  EXPECT_EQ(classify_words({{kCount, kCount + 300}}), Change::kCounter);
  EXPECT_EQ(classify_words({{kCount, kCount + 300'000}}), Change::kCounter);
  EXPECT_EQ(classify_words({{kCount, kCount + 300'000}, {kCount, kCount + 20}}), Change::kCounter);
  EXPECT_EQ(classify_words({{kCount + 3, kCount + 17, kCount + 9}}), Change::kCyclic);
  EXPECT_EQ(classify_words({{get_bits(0.5), get_bits(7.5), get_bits(0.5)}}), Change::kCyclic);
  EXPECT_EQ(classify_words({{kCount, kCount + 20}, {get_bits(7), get_bits(27)}}), Change::kCounter);
  EXPECT_EQ(classify_words({{kCount, kCount + 20}, {kCount, kCount + 3}}), Change::kValues);
  EXPECT_EQ(classify_words({{get_bits(0.9), get_bits(0.89)}}), Change::kValues);
  EXPECT_EQ(classify_words({{get_bits(0.9), get_bits(0.89)}}, 4), Change::kCyclic);
}

// `make_sample` gets the round.
Change classify_samples(const std::function<StateSample(uint32_t)>& make_sample) {
  ValueHistory history;
  for (uint32_t round = 0; round < 10; ++round) {
    StateSample sample = make_sample(round);
    sample.time = TimePoint() + round * std::chrono::milliseconds(300);
    history.add_sample(round, sample);
  }
  return history.get_change(1);
}

TEST(ValueHistoryTest, PartsOfTheDelayAreNoResults) {
  const auto classify_word = [](double (*get_value)(double), double (*get_delay)(double)) {
    return classify_samples([&](uint32_t round) {
      const double jitter = 0.1 / (round + 1.7);
      return StateSample{.words = {{0, get_bits(get_value(jitter))}}, .delay_seconds = get_delay(jitter)};
    });
  };
  const auto get_sum = [](double jitter) { return 0.2 + jitter; };
  const auto get_jitter = [](double jitter) { return jitter; };
  EXPECT_EQ(classify_word(get_sum, get_sum), Change::kCyclic);
  EXPECT_EQ(classify_word(get_jitter, get_sum), Change::kCyclic);
  EXPECT_EQ(classify_word(get_jitter, [](double jitter) { return 3 * jitter; }), Change::kCyclic);
  EXPECT_EQ(classify_word([](double jitter) { return jitter * jitter; }, get_sum), Change::kValues);
  EXPECT_EQ(classify_word([](double jitter) { return jitter / 1000; }, [](double) { return 0.001; }),
            Change::kValues);
}

TEST(ValueHistoryTest, NumberInATextIsNewUnlessAVariableHasIt) {
  using enum StateWord::Role;
  const auto classify_text = [](StateWord::Role role, uint64_t offset) {
    return classify_samples([&](uint32_t round) {
      const uint64_t count = (uint64_t{1} << 35) + round;
      return StateSample{
          .words = {{StateWord::make_key(1, role), count}, {StateWord::make_key(2, kText), count + offset}}};
    });
  };
  EXPECT_EQ(classify_text(kVariable, 0), Change::kCounter);
  EXPECT_EQ(classify_text(kVariable, 1), Change::kCounter);
  EXPECT_EQ(classify_text(kVariable, 500), Change::kValues);
  EXPECT_EQ(classify_text(kOther, 0), Change::kValues);
}

TEST(ValueHistoryTest, WordsWithOneKeyArePairedInOrder) {
  ValueHistory history;
  for (const uint32_t round : {0, 1}) history.add_sample(round, {1, {{7, 2}, {7, 9}, {7, 8}}});
  EXPECT_EQ(history.get_change(1), Change::kNone);
}

// On a saturated core, a round has few samples, between which the thread may not have run.
TEST(RecurrenceHistoryTest, FewSamplesOfABusyThreadProveNothing) {
  RecurrenceHistory history;
  for (const uint32_t round : {0, 0, 1, 1, 2, 2}) history.add_sample(round, {.position = round});
  EXPECT_EQ(history.get_change(), Change::kUnknown);
  history.add_sample(3, {.position = 0});
  EXPECT_EQ(history.get_change(), Change::kNone);
}

}  // namespace
}  // namespace tgfs::process
