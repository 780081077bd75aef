#include <sys/stat.h>

#include <thread>

#include "export_fixture.h"

namespace tgfs {
namespace {

namespace fs = std::filesystem;

class ExportsTest : public ExportFixture {
 protected:
  // Temporary files are removed in the background.
  void wait_for_listing(const std::string& expected) const {
    for (int attempt = 0; attempt < 3000 && list_path(node_, "files/ro") != expected; ++attempt) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    EXPECT_EQ(list_path(node_, "files/ro"), expected);
  }
};

TEST(ExportArgumentTest, ParsesAndFormats) {
  const auto exports =
      parse_exports(std::vector<std::string>{"a=/x=y:rw", "b=relative", "c=/z:rw:ro"}).value();
  EXPECT_EQ(exports,
            (std::vector<Export>{
                {"a", "/x=y", true}, {"b", fs::current_path() / "relative", false}, {"c", "/z:rw", false}}));
  EXPECT_EQ(format_export(exports[2]), "c=/z:rw:ro");
  const Export with_unlink{"d", "/w", true, true};
  EXPECT_EQ(parse_exports(std::vector<std::string>{"d=/w:rw,unlink"}).value().front(), with_unlink);
  EXPECT_EQ(format_export(with_unlink), "d=/w:rw,unlink");
  for (const char* argument : {"/x", "=/x", "b=", "b=:rw", "b/c=/x", "a=/again"}) {
    EXPECT_FALSE(parse_exports(std::vector<std::string>{"a=/x", argument})) << argument;
  }
}

TEST_F(ExportsTest, ReadsRangesOfThePinnedFile) {
  write_file("file", "0123456789");
  const EntryPointer file = open_path(node_, "files/ro/file").value();
  fs::remove(directory_ / "file");
  EXPECT_EQ(file->get_size(), 10);
  EXPECT_EQ(read_path(file, "", {.offset = 2, .length = 3}), "234");
  EXPECT_EQ(read_path(file, "", {.length = 4, .is_tail = true}), "6789");
  EXPECT_EQ(read_path(file, "", {.offset = 11}), "");
}

TEST_F(ExportsTest, FollowsOnlyLinksThatStayInside) {
  write_file("file", "inside");
  write_file("../secret", "outside");
  const std::vector<std::pair<fs::path, std::string>> cases{{"../file", "inside"},
                                                            {directory_ / "sub/../file", "inside"},
                                                            {"../../secret", "EACCES"},
                                                            {parent_directory_ / "secret", "EACCES"},
                                                            {directory_ / "../secret", "EACCES"},
                                                            {directory_.string() + "0/file", "EACCES"},
                                                            {"link", "ELOOP"},
                                                            {"absent/../../file", "ENOENT"}};
  for (const auto& [target, expected] : cases) {
    fs::create_symlink(target, directory_ / "sub/link");
    EXPECT_EQ(read_path(node_, "files/ro/sub/link"), expected) << target;
    fs::remove(directory_ / "sub/link");
  }
  fs::create_symlink("..", directory_ / "up");
  EXPECT_EQ(write_path(node_, "files/rw/up/secret", {"changed"}), "EACCES");
  EXPECT_EQ(read_path(node_, "files/ro/../secret"), "ENOENT");
  EXPECT_FALSE(open_path(node_, "files/ro").value()->find_child("../secret", Blocking::kAllowed));
}

TEST_F(ExportsTest, NeitherFifoNorHugeFileBlocks) {
  ASSERT_EQ(mkfifo((directory_ / "fifo").c_str(), 0600), 0);
  EXPECT_EQ(read_path(node_, "files/rw/fifo"), "EINVAL");
  EXPECT_EQ(write_path(node_, "files/rw/fifo", {"x", WriteMode::kAppend}), "EINVAL");
  EXPECT_EQ(write_path(node_, "files/rw/fifo", {"x", WriteMode::kReplace}), "EINVAL");
  write_file("huge", "");
  fs::resize_file(directory_ / "huge", uint64_t{1} << 36);
  append_to_file("huge", "end");
  const EntryPointer file = open_path(node_, "files/ro/huge").value();
  EXPECT_EQ(read_path(file, ""), "EFBIG");
  EXPECT_EQ(read_path(file, "", {.length = 3, .is_tail = true}), "end");
  EXPECT_EQ(get_outcome(file->read({.length = kMaxReadBytes}, Blocking::kForbidden)), "EAGAIN");
}

TEST_F(ExportsTest, OtherFileSystemsNeedAWorkerThread) {
  const EntryPointer root =
      build_node_root("n", *provider_, std::vector<Export>{{"kernel", "/proc/sys/kernel"}});
  const EntryPointer file = open_path(root, "nodes/n/files/kernel/ostype").value();
  EXPECT_EQ(get_outcome(file->read({}, Blocking::kForbidden)), "EAGAIN");
  EXPECT_EQ(read_path(file, "", {.length = 4, .is_tail = true}), "nux\n");
}

TEST_F(ExportsTest, WritesOnlyToWritableExports) {
  EXPECT_EQ(write_path(node_, "files/ro/file", {"x"}), "EROFS");
  EXPECT_EQ(write_path(node_, "upload/ro/file", {"1\nx"}), "EROFS");
  EXPECT_EQ(write_path(node_, "files/rw/file", {"abc", WriteMode::kAppend}), "ok");
  EXPECT_EQ(write_path(node_, "files/rw/file", {"def", WriteMode::kAppend}), "ok");
  EXPECT_EQ(write_path(node_, "files/rw/file", {"X", WriteMode::kAtOffset, 1}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "aXcdef");
}

TEST_F(ExportsTest, ReplacementIsAtomicAndKeepsModeAndLink) {
  write_file("file", "old content");
  fs::permissions(directory_ / "file", fs::perms(0750));
  fs::create_symlink("file", directory_ / "link");
  const EntryPointer reader = open_path(node_, "files/ro/file").value();
  const EntryPointer writer = open_path(node_, "files/rw/link").value();
  EXPECT_EQ(write_path(writer, "", {"new", WriteMode::kReplace}), "ok");
  EXPECT_EQ(write_path(writer, "", {"er", WriteMode::kAtOffset, 3}), "ok");
  EXPECT_EQ(read_path(reader, ""), "old content");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "newer");
  EXPECT_EQ(fs::status(directory_ / "file").permissions(), fs::perms(0750));
  EXPECT_EQ(open_path(node_, "files/ro/file").value()->get_ordering_key(), writer->get_ordering_key());
}

TEST_F(ExportsTest, StagedPartsAreInstalledTogetherOrNotAtAll) {
  write_file("file", "old");
  const EntryPointer file = open_path(node_, "files/rw/file").value();
  EXPECT_EQ(write_path(file, "", {"ab", WriteMode::kStage, 0}), "ok");
  EXPECT_EQ(write_path(file, "", {"ef", WriteMode::kReplace, 4}), "EIO");
  EXPECT_EQ(write_path(file, "", {"ab", WriteMode::kStage, 0}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "old");
  EXPECT_EQ(write_path(file, "", {"cd", WriteMode::kReplace, 2}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "abcd");
  wait_for_listing("file sub/");
}

TEST_F(ExportsTest, CommitAppliesOnceAndOnlyAfterAllEarlierRequests) {
  for (const uint64_t commit_number : {3, 4}) {
    write_file("file", "old");
    const EntryPointer file = open_path(node_, "files/rw/file").value();
    const auto send = [&](WriteMode mode, uint64_t number, const std::string& data = "") {
      return write_path(file, "",
                        {.data = data,
                         .mode = mode,
                         .should_truncate = mode == WriteMode::kOpen,
                         .sequence_number = number,
                         .needs_earlier_requests = true,
                         .may_stage = true});
    };
    EXPECT_EQ(send(WriteMode::kOpen, 1), "ok");
    EXPECT_EQ(send(WriteMode::kAtOffset, 2, "new"), "ok");
    EXPECT_EQ(read_path(node_, "files/ro/file"), "old");
    const bool has_gap = commit_number == 4;
    EXPECT_EQ(send(WriteMode::kCommit, commit_number) != "ok", has_gap);
    append_to_file("file", " job");
    EXPECT_EQ(send(WriteMode::kCommit, commit_number + 1) != "ok", has_gap);
    EXPECT_EQ(read_path(node_, "files/ro/file"), has_gap ? "old job" : "new job");
  }
}

TEST_F(ExportsTest, ExclusiveCreationFailsIfTheNameAppearsAfterTheLookup) {
  const EntryPointer file = open_path(node_, "files/rw/lock", /*should_create=*/true).value();
  write_file("lock", "");
  EXPECT_EQ(write_path(file, "", {.mode = WriteMode::kOpenExclusively}), "EEXIST");
  fs::create_symlink("missing", directory_ / "link");
  EXPECT_EQ(write_path(node_, "files/rw/link", {.mode = WriteMode::kOpenExclusively}), "EEXIST");
}

TEST_F(ExportsTest, UploadInstallsAtTheLastByte) {
  const EntryPointer upload = open_path(node_, "upload/rw/file", /*should_create=*/true).value();
  EXPECT_EQ(write_path(upload, "", {"4 700\nab", WriteMode::kAtOffset, 0}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "ENOENT");
  EXPECT_EQ(write_path(upload, "", {"cd", WriteMode::kAtOffset, 8}), "ok");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "abcd");
  EXPECT_EQ(fs::status(directory_ / "file").permissions(), fs::perms(0700));
}

TEST_F(ExportsTest, UploadReleasesTheOldFileBeforeItsClose) {
  const auto is_old_file_open = [this] {
    return std::ranges::any_of(fs::directory_iterator("/proc/self/fd"), [this](const auto& entry) {
      std::error_code error;
      return fs::read_symlink(entry, error) == directory_ / "file (deleted)";
    });
  };
  write_file("file", "old");
  const EntryPointer upload = open_path(node_, "upload/rw/file").value();
  EXPECT_EQ(write_path(upload, "", {"3\nnew", WriteMode::kAtOffset, 0}), "ok");
  EXPECT_FALSE(is_old_file_open());
}

TEST_F(ExportsTest, IncompleteUploadChangesNothing) {
  write_file("file", "old");
  const EntryPointer upload = open_path(node_, "upload/rw/file").value();
  EXPECT_EQ(write_path(upload, "", {"4\nab", WriteMode::kAtOffset, 0}), "ok");
  EXPECT_EQ(write_path(upload, "", {"ef", WriteMode::kAtOffset, 6}), "EIO");
  EXPECT_EQ(write_path(upload, "", {"cd", WriteMode::kAtOffset, 4}), "EIO");
  EXPECT_EQ(write_path(node_, "upload/rw/file", {"9\nclosed"}), "ok");
  EXPECT_EQ(write_path(node_, "upload/rw/file", {"1\ntoo long"}), "EFBIG");
  EXPECT_EQ(write_path(node_, "upload/rw/file", {"no header\n"}), "EINVAL");
  EXPECT_EQ(read_path(node_, "files/ro/file"), "old");
  wait_for_listing("file sub/");
}

}  // namespace
}  // namespace tgfs
