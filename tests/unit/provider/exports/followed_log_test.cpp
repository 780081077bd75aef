#include "provider/exports/followed_log.h"

#include "export_fixture.h"

namespace tgfs {
namespace {

using FollowedLogTest = ExportFixture;

TEST_F(FollowedLogTest, KeepsTheUnfinishedLineOfARotatedFileWithNewLines) {
  write_file("log", "");
  const LocationPointer root = resolve_root(directory_, Blocking::kAllowed).value();
  const FileLookup lookup{.directory = root,
                          .name = "log",
                          .target = resolve_child(root, "log", Blocking::kAllowed).value(),
                          .root_path = directory_};
  FollowedLog log(lookup);
  LogReader reader(Blocking::kAllowed);
  ASSERT_TRUE(log.start_at_range({}, reader));
  std::filesystem::rename(directory_ / "log", directory_ / "log.1");
  write_file("log", "new\n");
  ASSERT_TRUE(log.pin_successor(Blocking::kAllowed));
  FollowedLog::Position position = log.read_batch(kMaxBatchBytes, reader).value().end;
  position.rotated_files.at(0).last_use_time -= std::chrono::hours(1);
  log.set_position(position);
  append_to_file("log.1", "late\nunfinished");
  EXPECT_EQ(log.read_batch(kMaxBatchBytes, reader).value().text, "late\n");
}

}  // namespace
}  // namespace tgfs
