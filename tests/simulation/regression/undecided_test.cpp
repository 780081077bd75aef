// The file operations over a simulated session in which some node does not answer.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "race_fixture.h"
#include "vfs/namespace/file_system.h"
#include "vfs/namespace/result_store.h"

namespace tgfs::simulation {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class UndecidedTest : public RaceTest {
 protected:
  void SetUp() override {
    RaceTest::SetUp();
    model_.on_write = [this](const ModelProcess& /*process*/, OperationIndex /*index*/) { ++effect_count_; };
    file_system_.emplace(cluster_.get_front_end().get_group_service());
  }

  template <typename Value, typename Call>
  Result<Value> run_call(const Call& call) {
    std::optional<Result<Value>> result;
    call([&result](Result<Value> value) { result = std::move(value); });
    EXPECT_TRUE(scheduler_.run_until([&] { return result.has_value(); }, 1min));
    return std::move(result).value();
  }
  Result<OpenFilePointer> open_file(std::string_view path, int flags = O_RDONLY) {
    return run_call<OpenFilePointer>([&](auto on_done) { file_system_->open_file(path, flags, on_done); });
  }
  Result<FileStatus> stat_path(std::string_view path) {
    return run_call<FileStatus>([&](auto on_done) { file_system_->stat_path(path, on_done); });
  }
  std::string read_file(const OpenFilePointer& file) {
    return join_chunks(run_call<ChunkedContent>([&](auto on_done) { file->read(0, UINT64_MAX, on_done); })
                           .value()
                           .render_chunks());
  }
  Status write_mark(const OpenFilePointer& file) {
    return run_call<void>([&](auto on_done) { file->write(0, "mark 0", on_done); });
  }

  std::optional<FileSystem> file_system_;
  int effect_count_ = 0;
};

TEST_F(UndecidedTest, NotFoundNeedsTheAnswerOfEveryNode) {
  EXPECT_EQ(stat_path("jobs/sim/99").error().code, ENOENT);
  EXPECT_EQ(open_file("jobs/other/@all/stack").error().code, ENOENT);
  pause_daemon(kNode1);
  EXPECT_EQ(stat_path("jobs/sim/2").error().code, EHOSTUNREACH);
  EXPECT_EQ(open_file("jobs/other/@all/stack").error().code, EHOSTUNREACH);
  EXPECT_EQ(read_file(open_file("jobs/sim/@:partial").value()), "missing_nodes: sim1\n");
  EXPECT_EQ(stat_path("jobs/sim/0/stack").value().attributes.type, FileType::kFile);
}

TEST_F(UndecidedTest, SingleFileOfARankIsPartialIfAMissingNodeMayClaimIt) {
  pause_daemon(kNode1);
  for (const bool has_unique_ranks : {false, true}) {
    model_.job_ranks.has_unique_ranks = has_unique_ranks;
    for (const std::string job : {"jobs/sim", "views/job", "nodes/sim0/jobs/sim"}) {
      const bool is_decided = has_unique_ranks || job.starts_with("nodes");
      const OpenFilePointer file = open_file(job + "/0/stack").value();
      EXPECT_THAT(read_file(file), StartsWith("main"));
      EXPECT_EQ(file->get_read_failure().value_or(Error{0}).code, is_decided ? 0 : EHOSTUNREACH) << job;
      EXPECT_EQ(write_mark(open_file(job + "/0/ctl", O_RDWR).value()).has_value(), is_decided) << job;
    }
  }
}

TEST_F(UndecidedTest, LookupsAndListingsApplyWhere) {
  const auto list_directory = [this](const std::string& path) {
    return run_call<Listing>([&](auto on_done) { file_system_->list_directory(path, on_done); });
  };
  for (const std::string job : {"jobs/sim", "views/job"}) {
    EXPECT_TRUE(stat_path(job + "/@all:where=stack~main/ctl"));
    EXPECT_EQ(stat_path(job + "/@all:where=stack~fsync/ctl").error().code, ENOENT);
    EXPECT_EQ(list_directory(job + "/@all:where=stack~main").value().size(), 3);
    EXPECT_EQ(list_directory(job + "/@all:where=stack~fsync").error().code, ENOENT);
  }
  EXPECT_EQ(list_directory("nodes/@all:where=stack~fsync/jobs").value().size(), 1) << "above the processes";
  get_process(5).stuck_until = scheduler_.get_time() + 1min;
  EXPECT_EQ(list_directory("jobs/sim/@all:where=stack~main").value().undecided.missing_nodes.names, "sim2");
  EXPECT_EQ(stat_path("jobs/sim/@all:where=stack~fsync/ctl").error().code, EHOSTUNREACH);
}

TEST_F(UndecidedTest, MemberWithoutAnAnswerForWhereIsNamedAndCountsAgainstTheQuorum) {
  get_process(5).stuck_until = scheduler_.get_time() + 1min;
  const Error error = open_file("jobs/sim/@all:where=stack~fsync/status").error();
  EXPECT_EQ(error.code, EHOSTUNREACH);
  EXPECT_THAT(error.message, HasSubstr("5 on sim2: where= could not be evaluated"));
  EXPECT_THAT(open_file("nodes/@all:where=stack~main:quorum=100%/jobs/sim/@all/ctl").error().message,
              HasSubstr("15 of 16 members"));
}

TEST_F(UndecidedTest, SlowWhereLeavesTheFirstReadItsWholeTimeout) {
  get_process(5).delay = 3s;
  EXPECT_THAT(read_file(open_file("jobs/sim/@all:where=stack~main/stack").value()), StartsWith("complete"));
}

TEST_F(UndecidedTest, GapInAJobWithoutASizeIsMissing) {
  model_.job_ranks = {};
  EXPECT_THAT(read_file(open_file("jobs/sim/@all/stack").value()), StartsWith("complete"));
  for (const uint32_t rank : {0, 6, 7}) model_.end_process(rank);
  EXPECT_THAT(read_file(open_file("jobs/sim/@all/stack").value()), HasSubstr("missing_members: 0,6-7\n"));
  EXPECT_EQ(open_file("jobs/sim/@all:quorum=100%/stack").error().code, EHOSTUNREACH);
}

TEST_F(UndecidedTest, CauseOfAnAbsentRankIsNamedOnlyIfNoNodeHasTheRank) {
  model_.end_process(3);
  model_.job_ranks.absent_ranks = {{3, {ESRCH, "exited"}}, {4, {ESRCH, "restarted elsewhere"}}};
  const std::string text = read_file(open_file("jobs/sim/@all/stack").value());
  EXPECT_THAT(text, HasSubstr("missing_members: 3\nESRCH: 3 on sim[0-7]: exited\n"));
  EXPECT_THAT(text, Not(HasSubstr("restarted")));
  EXPECT_THAT(read_file(open_file("jobs/sim/@4/stack").value()), StartsWith("complete"));
  const Error error = open_file("jobs/sim/3/stack").error();
  EXPECT_EQ(error.code, ENOENT);
  EXPECT_THAT(error.message, HasSubstr("exited"));
}

TEST_F(UndecidedTest, UnexaminedProcessMakesOnlyAJobWithoutASizePartial) {
  model_.job_ranks.absent_ranks = {{std::nullopt, {EPERM, "PID 7 is not dumpable"}}};
  EXPECT_THAT(read_file(open_file("jobs/sim/@all/stack").value()), StartsWith("complete"));
  model_.job_ranks.size = 0;
  EXPECT_THAT(read_file(open_file("jobs/sim/@all/stack").value()),
              AllOf(StartsWith("partial"), HasSubstr("PID 7")));
}

// RemoteFileTest checks that a client refuses the next write until it has read the report.
TEST_F(UndecidedTest, PartialWriteFailsAndGivesItsClientTheReport) {
  pause_daemon(kNode1);
  const OpenFilePointer control = open_file("jobs/sim/@all/ctl", O_RDWR).value();
  EXPECT_EQ(write_mark(control).error().code, EIO);
  EXPECT_THAT(read_file(open_file("results/last").value()), HasSubstr("missing_nodes: sim1"));
  EXPECT_THAT(join_chunks(control->take_report()->content.render_chunks()), HasSubstr("missing_nodes: sim1"));
  EXPECT_EQ(effect_count_, 14);
  EXPECT_EQ(write_mark(control).error().code, EIO);
  EXPECT_EQ(effect_count_, 28);
}

}  // namespace
}  // namespace tgfs::simulation
