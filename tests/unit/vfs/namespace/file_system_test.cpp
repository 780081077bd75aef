// The cases that are hard to produce on a running cluster. tests/e2e covers the rest.
#include "vfs/namespace/file_system.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/front_end/checkpoint_format.h"
#include "vfs/namespace/groups_subtree.h"
#include "vfs/namespace/select_file.h"

namespace tgfs {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr uint64_t kBudgetBytes = 1 << 20;
constexpr std::string_view kExportedGroup = "nodes/@all/files/data/file";

MATCHER_P4(IsWrite, data, mode, offset, should_truncate, "") {
  return testing::Value(
      std::tie(arg.data, arg.mode, arg.offset, arg.creation_permissions, arg.should_truncate),
      FieldsAre(data, mode, offset, kDefaultPermissions, should_truncate));
}

class FakeGroupService final : public GroupService {
 public:
  const std::shared_ptr<MemoryBudget>& get_budget() override { return budget; }
  void stat_path(const Path&, Callback<FileStatus> on_done) override { on_done(FileStatus{}); }
  void list_directory(const Path&, Callback<Listing> on_done) override { on_done(Listing{}); }
  void open_group(const Path&, OpenMode, Callback<GroupHandle> on_done) override {
    run_or_defer([this, on_done] { on_done(add_handle()); });
  }
  Result<GroupHandle> open_subgroup(GroupHandle, const Path&, OpenMode) override { return add_handle(); }
  void pin_files(GroupHandle, OpenMode, bool, Callback<std::optional<Error>> on_done) override {
    on_done(std::nullopt);
  }
  void stat_member_path(GroupHandle, const Path& path, Callback<FileStatus> on_done) override {
    stat_path(path, on_done);
  }
  void list_member_directory(GroupHandle, const Path& path, Callback<Listing> on_done) override {
    list_directory(path, on_done);
  }
  bool is_control_group(GroupHandle) override { return false; }
  void abandon_reads(GroupHandle) override {}
  Duration get_timeout(GroupHandle) override { return {}; }
  void set_write_wait(GroupHandle, Duration) override {}
  void set_write_expiry(GroupHandle, std::shared_ptr<const TimePoint>) override {}
  uint64_t allocate_operation_number() override { return 0; }
  void close_group(GroupHandle handle) override { EXPECT_EQ(open_handles.erase(handle), 1); }
  std::string format_members(GroupHandle) override { return "0-3"; }
  Undecided get_undecided(GroupHandle) override { return undecided; }
  JobSurvey get_survey(GroupHandle) override { return {}; }
  std::string format_nodes(GroupHandle, const NameSet&) override { return {}; }
  void guess_jobs(Callback<Listing> on_done) override { on_done(Listing{}); }
  void read_group(GroupHandle, Callback<Report> on_done) override {
    run_or_defer([on_done] { on_done(Report{}); });
  }
  void read_events(GroupHandle, std::string_view, Callback<EventResult> on_done) override {
    on_done(EventResult{});
  }
  void read_file(GroupHandle, const ByteRange&, Callback<FileContent> on_done) override {
    on_done(FileContent{});
  }
  void write_group(GroupHandle, WriteRequest request, Callback<Report> on_done) override {
    writes.push_back(std::move(request));
    run_or_defer([this, on_done] {
      on_done(Report{writes.size(), member_error, Chunks{report}, undecided, member_error ? 0U : 1U});
    });
  }
  Report render_unknown_report(GroupHandle) override { return {.content = Chunks{make_bytes("unknown")}}; }
  uint32_t resume_lineage(std::shared_ptr<StateJournal>) override { return 1; }
  std::string save_group(GroupHandle) override { return encode_value(CheckpointParts{"group"}); }
  Result<GroupHandle> restore_group(std::string_view, const GroupOptions&) override { return add_handle(); }
  void allow_restore(GroupHandle) override {}
  void set_client_key(GroupHandle, uint64_t) override {}
  void close_unclaimed_groups(uint64_t) override {}

  std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>("the test", kBudgetBytes);
  std::set<GroupHandle> open_handles;
  std::vector<WriteRequest> writes;
  std::optional<Error> member_error;
  Undecided undecided;
  Bytes report = make_bytes("report");
  bool should_defer = false;
  std::function<void()> deferred_completion;

 private:
  GroupHandle add_handle() { return *open_handles.insert(++last_handle_).first; }
  void run_or_defer(std::function<void()> completion) {
    if (!should_defer) return completion();
    deferred_completion = std::move(completion);
  }

  GroupHandle last_handle_ = 0;
};

class FileSystemTest : public testing::Test {
 protected:
  Status make_directory(const std::string& path) {
    return change_directory(&FileSystem::make_directory, path);
  }
  Status remove_directory(const std::string& path) {
    return change_directory(&FileSystem::remove_directory, path);
  }
  Status change_directory(void (FileSystem::*change)(std::string_view, Callback<void>),
                          const std::string& path) {
    Status result = make_error(EINPROGRESS, "the call has not returned");
    ((*file_system_).*change)(path, [&result](const Status& status) { result = status; });
    return result;
  }

  // Returns null on failure.
  OpenFilePointer open_file(std::string_view path, int flags = O_RDONLY) {
    OpenFilePointer file;
    file_system_->open_file(path, flags, [&](const auto& opened) { file = opened.value_or(nullptr); });
    return file;
  }

  // Returns the errno, or 0.
  static int write_file(const OpenFilePointer& file, std::string_view data, uint64_t offset = 0) {
    int code = -1;
    file->write(offset, data, [&](const Status& status) { code = status ? 0 : status.error().code; });
    return code;
  }

  FakeGroupService service_;
  std::optional<FileSystem> file_system_{std::in_place, service_};
};

TEST(ChunkedContentTest, SlicesEqualSubstrings) {
  const Chunks chunks{make_bytes(""), make_bytes("abc"), make_bytes(""), make_bytes("d"), make_bytes("efgh")};
  const std::string text = join_chunks(chunks);
  for (size_t offset = 0; offset < 10; ++offset) {
    for (size_t size = 0; size < 10; ++size) {
      EXPECT_EQ(join_chunks(ChunkedContent(chunks).get_range(offset, size).render_chunks()),
                text.substr(std::min(offset, text.size()), size));
    }
  }
}

TEST_F(FileSystemTest, TruncationJoinsTheFirstWrite) {
  const OpenFilePointer file = open_file(kExportedGroup, O_WRONLY | O_TRUNC);
  write_file(file, "ab");
  write_file(file, "c", 2);
  file->finish([](const Status&) {});
  EXPECT_THAT(service_.writes, ElementsAre(IsWrite("ab", WriteMode::kReplace, 0U, true),
                                           IsWrite("c", WriteMode::kAtOffset, 2U, false)));
}

TEST_F(FileSystemTest, FirstWriteAtALaterOffsetReplacesTheFile) {
  write_file(open_file(kExportedGroup, O_WRONLY | O_TRUNC), "c", 2);
  EXPECT_THAT(service_.writes, ElementsAre(IsWrite("c", WriteMode::kReplace, 2U, true)));
}

TEST_F(FileSystemTest, OldResultsAreDroppedBeforeTheyExhaustTheBudget) {
  const OpenFilePointer file = open_file("jobs/sim/@all/ctl", O_WRONLY);
  for (size_t index = 0; index < 2000; ++index) write_file(file, "stop");
  EXPECT_FALSE(open_file("results/1"));
  EXPECT_TRUE(open_file("results/1990"));
  service_.report = make_bytes(std::string(kBudgetBytes / 8, 'x'));
  write_file(file, "stop");
  EXPECT_FALSE(open_file(fmt::format("results/{}", service_.writes.size() - 1)));
  EXPECT_TRUE(open_file("results/last"));
}

TEST_F(FileSystemTest, RemovalDuringSelectionReleasesTheGroup) {
  ASSERT_TRUE(make_directory("groups/a"));
  service_.should_defer = true;
  open_file("groups/a/select", O_WRONLY)->write(0, "jobs/sim/@all\n", [](const Status&) {});
  EXPECT_EQ(write_file(open_file("groups/a/select", O_WRONLY), "jobs/sim/@1\n"), EEXIST);
  ASSERT_TRUE(remove_directory("groups/a"));
  std::exchange(service_.deferred_completion, {})();
  EXPECT_THAT(service_.open_handles, IsEmpty());
}

TEST_F(FileSystemTest, PendingReadDoesNotCallTheServiceAfterDestruction) {
  OpenFilePointer file = open_file("jobs/sim/@all/stack");
  service_.should_defer = true;
  std::exchange(file, nullptr)->read(0, 1, [](const auto&) {});
  file_system_.reset();
  service_.deferred_completion = {};
  EXPECT_EQ(service_.open_handles.size(), 1);
}

TEST_F(FileSystemTest, NamedGroupsThatExhaustTheBudgetCanBeRemoved) {
  size_t count = 0;
  while (count < kBudgetBytes && make_directory(fmt::format("groups/{}", count))) ++count;
  EXPECT_EQ(make_directory("groups/extra").error().code, ENOMEM);
  while (count > 0) ASSERT_TRUE(remove_directory(fmt::format("groups/{}", --count)));
  EXPECT_EQ(service_.budget->get_used_bytes(), 0);
}

TEST_F(FileSystemTest, UnfinishedSelectionsShareTheBudget) {
  ASSERT_TRUE(make_directory("groups/a"));
  const std::string part(kBudgetBytes / 3, '1');
  OpenFilePointer first = open_file("groups/a/select", O_WRONLY);
  EXPECT_EQ(write_file(first, part), 0);
  EXPECT_EQ(write_file(open_file("groups/a/select", O_WRONLY), part), ENOMEM);
  first.reset();
  EXPECT_EQ(write_file(open_file("groups/a/select", O_WRONLY), part), 0);
}

TEST_F(FileSystemTest, OpenFilesAndTheirPathsShareTheBudget) {
  std::vector<OpenFilePointer> files;
  while (files.size() < kBudgetBytes && files.emplace_back(open_file("log"))) {
  }
  EXPECT_FALSE(files.back());
  files.clear();
  EXPECT_EQ(service_.budget->get_used_bytes(), 0);
  std::string path = "nodes";
  while (path.size() < kBudgetBytes / 50) path += "/a";
  EXPECT_FALSE(open_file(path));
}

}  // namespace
}  // namespace tgfs
