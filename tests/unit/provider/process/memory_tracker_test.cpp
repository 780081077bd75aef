#include "provider/process/evidence/memory_tracker.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <bit>

#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

class MemoryVerifierTest : public testing::Test {
 protected:
  void run_pass(TimePoint deadline = TimePoint::max()) {
    const auto start = reinterpret_cast<uint64_t>(words_.data());
    verifier_.continue_pass(address_space_.get_memory(), {{start, start + words_.size() * sizeof(uint64_t)}},
                            ++round_, deadline);
  }

  std::vector<uint64_t> words_ = std::vector<uint64_t>(1 << 21, 1);
  ProcessPointer process_ = Process::open(getpid()).value();
  ModuleCache modules_;
  AddressSpace address_space_ = open_address_space(*process_, modules_).value();
  MemoryVerifier verifier_{std::nullopt};
  uint32_t round_ = 0;
};

TEST_F(MemoryVerifierTest, OneChangingWordOfALargeArrayBecomesPartOfTheState) {
  constexpr uint64_t kMarker = 1000;
  for (uint64_t value = kMarker - 6; value <= kMarker; ++value) {
    words_[words_.size() / 3] = value;
    run_pass();
  }
  EXPECT_LT(verifier_.get_epoch().value(), round_);
  EXPECT_EQ(verifier_.get_verified_round(), round_);
  EXPECT_EQ(std::ranges::count(verifier_.read_volatile_words(address_space_.get_memory()), kMarker,
                               &StateWord::value),
            1);
  EXPECT_LT(verifier_.count_bytes(), 64 << 10);
}

TEST_F(MemoryVerifierTest, UnfinishedPassVerifiesNothing) {
  run_pass();
  run_pass(TimePoint());
  EXPECT_LT(verifier_.get_verified_round(), round_);
}

TEST_F(MemoryVerifierTest, ChangeOfManyPagesOverflows) {
  run_pass();
  std::ranges::fill(words_, 2);
  run_pass();
  EXPECT_TRUE(verifier_.has_overflowed());
}

using PageSampleTest = MemoryVerifierTest;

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

// khugepaged populates the untouched pages of a process that does not run.
TEST_F(MemoryVerifierTest, PopulatedZeroPagesAreNoChange) {
  constexpr size_t kByteCount = 2 << 20;
  void* mapping = mmap(nullptr, kByteCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const auto start = reinterpret_cast<uint64_t>(mapping);
  for (const uint32_t round : {1, 2}) {
    verifier_.continue_pass(address_space_.get_memory(), {{start, start + kByteCount}}, round, kNever);
    std::fill_n(static_cast<char*>(mapping), kByteCount, 0);
  }
  munmap(mapping, kByteCount);
  EXPECT_FALSE(verifier_.has_overflowed());
  EXPECT_EQ(verifier_.get_epoch(), 1);
}

Change compare_words(std::array<uint64_t, 2> earlier, std::array<uint64_t, 2> later) {
  StateHistory history;
  history.add_sample(0, {1, {{1, false, earlier[0]}, {2, false, earlier[1]}}});
  history.add_sample(1, {1, {{1, false, later[0]}, {2, false, later[1]}}});
  return history.get_change(/*is_busy=*/false);
}

TEST(StateHistoryTest, TellsCountersAndClocksFromResults) {
  const auto get_bits = [](double value) { return std::bit_cast<uint64_t>(value); };
  constexpr uint64_t kCount = uint64_t{1} << 35;
  EXPECT_EQ(compare_words({kCount, 8}, {kCount, 8}), Change::kNone);
  const uint64_t now = std::time(nullptr);
  EXPECT_EQ(compare_words({now - 1, 900}, {now, 70}), Change::kClocks);
  EXPECT_EQ(compare_words({kCount, 8}, {kCount + 1000, 8}), Change::kCounter);
  EXPECT_EQ(compare_words({kCount, get_bits(7)}, {kCount + 20, get_bits(27)}), Change::kCounter);
  EXPECT_EQ(compare_words({kCount, kCount}, {kCount + 20, kCount + 3}), Change::kOther);
  EXPECT_EQ(compare_words({kCount, get_bits(0.9)}, {kCount, get_bits(0.8)}), Change::kOther);
}

TEST(StateHistoryTest, WordsWithOneKeyArePairedInOrder) {
  StateHistory history;
  for (const uint32_t round : {0, 1})
    history.add_sample(round, {1, {{7, false, 2}, {7, false, 9}, {7, false, 8}}});
  EXPECT_EQ(history.get_change(/*is_busy=*/false), Change::kNone);
}

// On a saturated core, a round has few samples, between which the thread may not have run.
TEST(StateHistoryTest, FewSamplesOfABusyThreadProveNothing) {
  StateHistory history;
  for (const uint32_t round : {0, 0, 1, 1, 2, 2}) history.add_sample(round, {.position = round});
  EXPECT_EQ(history.get_change(/*is_busy=*/true), Change::kUnknown);
  history.add_sample(3, {.position = 0});
  EXPECT_EQ(history.get_change(/*is_busy=*/true), Change::kNone);
}

}  // namespace
}  // namespace tgfs::process
