#include <gmock/gmock.h>
#include <sys/stat.h>

#include <random>

#include "tgfsd/hang_detector.h"
#include "tgfsd/shared_journal.h"

namespace tgfs {
namespace {

uint64_t get_log_size(const JournalStorage& storage) {
  struct stat status {};
  fstat(storage.logs.at(*storage.active_index).get(), &status);
  return status.st_size;
}

TEST(SharedJournalTest, EachSuccessorHasTheRecordsOfAModel) {
  const JournalStorage storage = JournalStorage::create().value();
  MemoryJournal model;
  std::mt19937 generator(1);
  for (int start = 0; start < 20; ++start) {
    SharedJournal journal(storage);
    for (const JournalTable table : {JournalTable::kHandles, JournalTable::kReports})
      ASSERT_EQ(journal.load_records(table), model.load_records(table));
    for (int step = 0; step < 500; ++step) {
      const JournalTable table = generator() % 2 == 0 ? JournalTable::kHandles : JournalTable::kReports;
      const std::string key = std::to_string(generator() % 10);
      const std::string value(generator() % 4096, static_cast<char>(step));
      const uint64_t choice = generator() % 1000;
      for (StateJournal* target : std::initializer_list<StateJournal*>{&journal, &model}) {
        if (choice == 0) target->clear_records();
        choice < 400 ? target->erase_record(table, key) : target->put_record(table, key, value);
      }
    }
    EXPECT_LT(get_log_size(storage), 512 << 10);
  }
}

TEST(SharedJournalTest, TruncatedChangeIsIgnored) {
  for (off_t missing_size = 1; missing_size < 10; ++missing_size) {
    const JournalStorage storage = JournalStorage::create().value();
    for (const char* value : {"old value", "new value"})
      SharedJournal(storage).put_record(JournalTable::kHandles, "key", value);
    ASSERT_EQ(ftruncate(storage.logs.at(*storage.active_index).get(), get_log_size(storage) - missing_size),
              0);
    EXPECT_EQ(SharedJournal(storage).load_records(JournalTable::kHandles).at("key"), "old value");
  }
}

// Returns the number of samples until the detector reports a hang, or 0 for none.
int count_samples_until_hang(const std::function<ProcessActivity(int)>& get_sample) {
  HangDetector detector;
  for (int count = 1; count <= 1000; ++count) {
    if (detector.add_sample(get_sample(count))) return count;
  }
  return 0;
}

TEST(HangDetectorTest, BusyProcessGetsLongerThanAnIdleOne) {
  EXPECT_EQ(count_samples_until_hang([](int) { return ProcessActivity{}; }),
            HangDetector::kMaxIdleSampleCount);
  EXPECT_EQ(count_samples_until_hang([](int count) { return ProcessActivity{.cpu_time = Duration(count)}; }),
            HangDetector::kMaxBusySampleCount);
  EXPECT_EQ(count_samples_until_hang([](int) { return ProcessActivity{.is_runnable = true}; }),
            HangDetector::kMaxBusySampleCount);
}

TEST(HangDetectorTest, ShortPausesDoNotAddUp) {
  const auto get_sample = [](int count) {
    return ProcessActivity{static_cast<uint64_t>(count / HangDetector::kMaxIdleSampleCount)};
  };
  EXPECT_EQ(count_samples_until_hang(get_sample), 0);
}

}  // namespace
}  // namespace tgfs
