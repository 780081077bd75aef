#include "provider/exports/followed_log.h"

#include "export_fixture.h"

namespace tgfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FollowedLogTest : public ExportFixture {
 protected:
  // Starts to follow an empty log.
  void SetUp() override {
    write_file("log", "");
    const LocationPointer root = resolve_root(directory_, Blocking::kAllowed).value();
    lookup_ = {.directory = root,
               .name = "log",
               .target = resolve_child(root, "log", Blocking::kAllowed).value(),
               .root_path = directory_};
    log_ = std::make_unique<FollowedLog>(lookup_);
    LogReader reader(Blocking::kAllowed);
    ASSERT_TRUE(log_->start_at_range({}, reader));
    ASSERT_EQ(poll_lines(), "");
  }

  // Returns the new whole lines, and adds their gaps to `gaps_`.
  std::string poll_lines() {
    std::string lines;
    for (bool has_more = true; has_more;) {
      EXPECT_TRUE(log_->pin_successor(Blocking::kAllowed));
      LogReader reader(Blocking::kAllowed);
      const FollowedLog::Batch batch = log_->read_batch(kMaxBatchBytes, reader).value();
      lines += batch.text.substr(0, batch.text.rfind('\n') + 1);
      gaps_.insert(gaps_.end(), batch.end.gaps.begin(), batch.end.gaps.end());
      has_more = batch.has_more;
      log_->set_position(batch.end);
    }
    return lines;
  }

  void rotate_log(const std::string& old_name, const std::string& new_content) const {
    std::filesystem::rename(directory_ / "log", directory_ / old_name);
    write_file("log", new_content);
  }

  void age_rotated_files() {
    FollowedLog::Position position = log_->get_position();
    for (FollowedLog::RotatedFile& file : position.rotated_files) file.last_use_time -= std::chrono::hours(1);
    log_->set_position(position);
  }

  FileLookup lookup_;
  std::unique_ptr<FollowedLog> log_;
  std::vector<std::string_view> gaps_;
};

TEST_F(FollowedLogTest, KeepsAnIdleRotatedFileWhileItHasAWriter) {
  std::ofstream writer(directory_ / "log", std::ios::app);
  writer << "unfin" << std::flush;
  rotate_log("log.1", "new\n");
  EXPECT_EQ(poll_lines(), "new\n");
  age_rotated_files();
  EXPECT_EQ(poll_lines(), "");
  writer << "ished\nlast" << std::flush;
  EXPECT_EQ(poll_lines(), "unfinished\n");
  writer.close();
  EXPECT_EQ(poll_lines(), "last\n");
  age_rotated_files();
  EXPECT_EQ(poll_lines(), "");
  EXPECT_THAT(log_->get_position().rotated_files, IsEmpty());
  EXPECT_THAT(gaps_, IsEmpty());
}

TEST_F(FollowedLogTest, NamesTheReleaseOfAFileWithAWriter) {
  std::ofstream writer(directory_ / "log", std::ios::app);
  for (int index = 0; index < 20; ++index) {
    rotate_log(fmt::format("log.{}", index), "new\n");
    EXPECT_EQ(poll_lines(), "new\n");
  }
  EXPECT_THAT(gaps_, ElementsAre("released"));
}

TEST_F(FollowedLogTest, NamesEachPollThatHasMissedAFile) {
  for (int missed_count : {0, 1, 0, 3, 1, 0}) {
    for (int index = 0; index <= missed_count; ++index) {
      std::filesystem::remove(directory_ / "log");
      write_file("log", "line\n");
    }
    EXPECT_EQ(poll_lines(), "line\n");
    EXPECT_EQ(std::ranges::count(std::exchange(gaps_, {}), "rotation"), std::min(missed_count, 1));
  }
}

TEST_F(FollowedLogTest, NamesAChangeThatTheWatchCannotSee) {
  std::filesystem::rename(directory_, parent_directory_ / "old");
  std::filesystem::create_directory(directory_);
  write_file("log", "new\n");
  EXPECT_EQ(poll_lines(), "new\n");
  rotate_log("log.1", "newer\n");
  EXPECT_EQ(poll_lines(), "newer\n");
  EXPECT_THAT(gaps_, ElementsAre("rotation"));
}

}  // namespace
}  // namespace tgfs
