#include "base/common/memory_budget.h"
#include "export_fixture.h"

namespace tgfs {
namespace {

class FollowTest : public ExportFixture {
 protected:
  void open_log() { log_ = open_path(node_, "follow/ro/log", /*should_create=*/true).value(); }

  // Returns the next batch without its header, and acknowledges it.
  std::string consume_batch() {
    const std::string batch = read_path(log_, "");
    EXPECT_EQ(write_path(log_, "", {fmt::format("{}\n{} sim[0-3]\n", round_ + 1, round_)}), "ok");
    ++round_;
    return batch.substr(batch.find('\n') + 1);
  }

  EntryPointer log_;
  int round_ = 0;
};

TEST_F(FollowTest, StartsAtTheLastLines) {
  const std::string long_line = std::string(20000, 'x') + '\n';
  write_file("log", "a\n" + long_line + "c\n");
  const auto read_tail = [&](uint64_t line_count) {
    return read_path(node_, "follow/ro/log", {.length = line_count, .is_tail = true});
  };
  EXPECT_EQ(read_tail(0), "0\n");
  EXPECT_EQ(read_tail(2), "0\n" + long_line + "c\n");
  EXPECT_EQ(read_tail(9), "0\na\n" + long_line + "c\n");
  append_to_file("log", "unterminated");
  EXPECT_EQ(read_tail(2), "0\nc\nunterminated");
}

TEST_F(FollowTest, RepeatsABatchUntilItIsAcknowledged) {
  write_file("log", "a\n");
  open_log();
  EXPECT_EQ(read_path(log_, ""), "0\na\n");
  append_to_file("log", "b\n");
  EXPECT_EQ(write_path(log_, "", {"1\n0 sim1\n"}), "ok");
  EXPECT_EQ(read_path(log_, ""), "0\na\n");
  EXPECT_EQ(write_path(log_, "", {"5\n0 sim0\n"}), "ok");
  EXPECT_EQ(read_path(log_, ""), "5\nb\n");
  EXPECT_EQ(write_path(log_, "", {"6\n0 sim0\n"}), "ok");
  EXPECT_EQ(write_path(log_, "", {"6\n5 sim0\n"}), "EINVAL");
  EXPECT_EQ(read_path(log_, ""), "5\nb\n");
}

TEST_F(FollowTest, FinishesARotatedFileBeforeItsSuccessor) {
  open_log();
  EXPECT_EQ(consume_batch(), "ENOENT");
  write_file("log", "a\n");
  EXPECT_EQ(consume_batch(), "a\n");
  std::filesystem::rename(directory_ / "log", directory_ / "log.1");
  write_file("log", "");
  EXPECT_EQ(consume_batch(), "");
  append_to_file("log.1", "late\nunterminated");
  append_to_file("log", "new\n");
  EXPECT_EQ(consume_batch(), "late\nunterminated");
  EXPECT_EQ(consume_batch(), "unterminated\n");
  EXPECT_EQ(consume_batch(), "new\n");
  EXPECT_EQ(consume_batch(), "");
}

TEST_F(FollowTest, KeepsEachFileThatHadTheNameDuringABacklog) {
  write_file("log", "first\n");
  open_log();
  EXPECT_EQ(read_path(log_, ""), "0\nfirst\n");
  const auto rotate_log = [&](const std::string& content) {
    std::filesystem::remove(directory_ / "log");
    write_file("log", content);
  };
  rotate_log("second\n");
  EXPECT_EQ(read_path(log_, ""), "0\nfirst\n");
  for (const char* content : {"", "third\n"}) {
    rotate_log(content);
    EXPECT_EQ(write_path(log_, "", {""}), "ok");
  }
  rotate_log("fourth\n");
  for (const char* expected : {"first\n", "second\n", "third\n", "fourth\n", ""})
    EXPECT_EQ(consume_batch(), expected);
}

TEST_F(FollowTest, KeepsTheOrderOfAWriterThatReopensLate) {
  write_file("log", "a\n");
  open_log();
  EXPECT_EQ(consume_batch(), "a\n");
  std::filesystem::rename(directory_ / "log", directory_ / "log.1");
  write_file("log", "b\n");
  EXPECT_EQ(consume_batch(), "b\n");
  std::string expected;
  for (int index = 0; index < 100000; ++index) expected += fmt::format("line {}\n", index);
  append_to_file("log.1", expected);
  append_to_file("log", "c\n");
  std::string received;
  for (std::string batch = consume_batch(); !batch.empty(); batch = consume_batch()) received += batch;
  EXPECT_TRUE(received == expected + "c\n");
}

TEST_F(FollowTest, ContinuesAFileThatGetsItsNameBack) {
  write_file("log", "a\n");
  open_log();
  EXPECT_EQ(consume_batch(), "a\n");
  std::filesystem::rename(directory_ / "log", directory_ / "old");
  write_file("log", "b\n");
  EXPECT_EQ(consume_batch(), "b\n");
  std::filesystem::rename(directory_ / "old", directory_ / "log");
  append_to_file("log", "c\n");
  EXPECT_EQ(consume_batch(), "c\n");
  EXPECT_EQ(consume_batch(), "");
}

TEST_F(FollowTest, ReportsAPositionThatNoLongerExists) {
  write_file("log", "a\n");
  open_log();
  EXPECT_EQ(write_path(log_, "", {"1\nresume 1 100 0 sim0\n"}), "ok");
  EXPECT_THAT(read_path(log_, "", {.cursor_mode = CursorMode::kResumable}),
              testing::MatchesRegex("1 inode=[0-9]+ offset=2 checksum=[0-9]+ gap=restart\na\n"));
}

TEST_F(FollowTest, DetectsTruncationAfterTheFileHasGrownAgain) {
  write_file("log", "old\n");
  open_log();
  EXPECT_EQ(consume_batch(), "old\n");
  write_file("log", "a longer line\n");
  EXPECT_EQ(consume_batch(), "a longer line\n");
}

TEST_F(FollowTest, SplitsABacklogAtLineEnds) {
  std::string expected;
  for (int index = 0; index < 100000; ++index) expected += fmt::format("line {}\n", index);
  write_file("log", expected);
  open_log();
  EXPECT_THAT(read_path(log_, ""), testing::StartsWith("0 more\nline 0\n"));
  std::string received;
  for (std::string batch = consume_batch(); batch.ends_with('\n'); batch = consume_batch()) received += batch;
  EXPECT_TRUE(received == expected);
}

TEST_F(FollowTest, BoundsTheUnacknowledgedBatchesOfAllFiles) {
  get_process_budget()->configure("the test", uint64_t{128} << 20);
  std::string backlog;
  for (int index = 0; index < 100000; ++index) backlog += fmt::format("line {}\n", index);
  write_file("backlog", backlog);
  std::vector<EntryPointer> stalled_files;
  size_t pending_byte_count = 0;
  for (int index = 0; index < 200; ++index) {
    stalled_files.push_back(open_path(node_, "follow/ro/backlog").value());
    const std::string batch = read_path(stalled_files.back(), "");
    ASSERT_THAT(batch, testing::StartsWith("0 more\nline 0\n"));
    pending_byte_count += batch.size();
  }
  EXPECT_LT(pending_byte_count, size_t{33} << 20);

  const std::string long_line = std::string(20000, 'x') + '\n';
  write_file("log", "short\n" + long_line);
  open_log();
  EXPECT_EQ(consume_batch(), "short\n");
  EXPECT_EQ(read_path(log_, ""), "1 more\n");
  stalled_files.clear();
  EXPECT_EQ(consume_batch(), long_line);
}

}  // namespace
}  // namespace tgfs
