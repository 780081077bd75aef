#include "vfs/namespace/result_store.h"

#include <gtest/gtest.h>

#include <random>

namespace tgfs {
namespace {

constexpr uint64_t kStoreBytes = 64 << 10;

class ResultStoreTest : public testing::Test {
 protected:
  // The successor has the journal as it is now, whatever its predecessor would have erased at an exit.
  void replace_front_end() {
    journal_ = std::make_shared<MemoryJournal>(*journal_);
    writers_.clear();
    store_.emplace(budget_, journal_);
  }
  uint64_t add_report(ClientId client_id, size_t size = 10) {
    store_->add_report(++last_operation_, Chunks{make_bytes(std::string(size, 'x'))}, client_id);
    return last_operation_;
  }
  // Returns the number of the client's `last`, or nothing after an error.
  std::optional<uint64_t> find_last(ClientId client_id) {
    Path path = parse_path("results/last").value();
    path.options.client_id = client_id;
    std::optional<uint64_t> number;
    store_->open_file(path, O_RDONLY, [&](const Result<OpenFilePointer>& file) {
      if (file) number = std::stoull((*file)->save_state());
    });
    return number;
  }

  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>("the test", 32 * kStoreBytes);
  std::shared_ptr<MemoryJournal> journal_ = std::make_shared<MemoryJournal>();
  std::optional<ResultStore> store_{std::in_place, budget_, journal_};
  std::vector<std::shared_ptr<const void>> writers_;
  uint64_t last_operation_ = 0;
};

TEST_F(ResultStoreTest, LastIsTheClientsLatestWriteOrAnErrorInRandomHistories) {
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  std::map<ClientId, uint64_t> expected;
  for (int step = 0; step < 5000; ++step) {
    const ClientId client_id = 1 + random() % 100;
    expected[client_id] = add_report(client_id, random() % 50 == 0 ? random() % (2 * kStoreBytes) : 10);
    ASSERT_EQ(find_last(client_id), expected[client_id]);
    if (random() % 100 == 0) replace_front_end();
    const auto [other_id, number] = *expected.lower_bound(1 + random() % client_id);
    ASSERT_EQ(find_last(other_id).value_or(number), number) << "step " << step;
  }
  EXPECT_LE(budget_->get_used_bytes(), 3 * kStoreBytes);
}

TEST_F(ResultStoreTest, OtherClientsWritesEvictTheirOwnReportsFirst) {
  const uint64_t number = add_report(1);
  for (int count = 0; count < 100; ++count) add_report(2, kStoreBytes / 4);
  EXPECT_EQ(find_last(1), number);
  EXPECT_EQ(find_last(/*client_id=*/3), last_operation_);
}

TEST_F(ResultStoreTest, ForgottenClientGetsNoOtherClientsReport) {
  for (ClientId id = 1; id <= 2 * ResultStore::kMaxLostClientCount; ++id) add_report(id);
  replace_front_end();
  EXPECT_EQ(find_last(1), std::nullopt);
  EXPECT_LE(journal_->load_records(JournalTable::kReports).size(), ResultStore::kMaxLostClientCount + 100);
}

TEST_F(ResultStoreTest, WriterOfALostFrontEndHidesLastUntilItsRestore) {
  const uint64_t number = add_report(1);
  writers_.push_back(store_->add_writer(1, /*is_restored=*/false));
  EXPECT_EQ(find_last(1), number);
  replace_front_end();
  replace_front_end();
  EXPECT_EQ(find_last(1), std::nullopt);
  store_->add_writer(1, /*is_restored=*/true);
  replace_front_end();
  EXPECT_EQ(find_last(1), number);
}

TEST_F(ResultStoreTest, TakeoverHidesLastUntilTheNextWrite) {
  add_report(1);
  store_->begin_term(1);
  const uint64_t number = add_report(2);
  replace_front_end();
  store_->begin_term(1);
  EXPECT_EQ(find_last(1), std::nullopt);
  EXPECT_EQ(find_last(2), number);
  EXPECT_EQ(find_last(3), std::nullopt);
}

TEST_F(ResultStoreTest, LateReportOfAnEarlierWriteDoesNotBecomeLast) {
  const TimePoint return_time = Clock::now() - std::chrono::seconds(1);
  const uint64_t number = add_report(1);
  store_->add_unknown_report(++last_operation_, "unknown", 1, return_time);
  EXPECT_EQ(find_last(1), number);
  const uint64_t abandoned_number = ++last_operation_;
  store_->add_unknown_report(++last_operation_, "unknown", 1, Clock::now());
  EXPECT_EQ(find_last(1), last_operation_);
  add_report(1);
  store_->add_report(abandoned_number, Chunks{make_bytes("late")}, 1);
  replace_front_end();
  EXPECT_EQ(find_last(1), last_operation_);
}

}  // namespace
}  // namespace tgfs
