#include <thread>

#include "fixture.h"
#include "provider/entry/file_query.h"

namespace tgfs::process {
namespace {

class EvidenceFilesTest : public ProviderTest, public testing::WithParamInterface<const char*> {};

// The event loop continues a read whose names have arrived while a worker thread runs the next read.
TEST_P(EvidenceFilesTest, ContinuationDoesNotOverlapWithALaterRead) {
  const Target target = start_target("spin");
  const EntryPointer file = open_path(target.get_path(GetParam())).value();
  AnswerCache answers;
  QueryContext queries(answers);
  ASSERT_TRUE(file->read_with_queries({}, Blocking::kAllowed, queries));
  std::jthread worker([&](const std::stop_token& stop_token) {
    // Resolving the names, which needs no lock, would leave little time for an overlap on a slow machine.
    for (AnswerCache later_answers; !stop_token.stop_requested();) {
      QueryContext later_queries(later_answers);
      EXPECT_TRUE(file->read_with_queries({}, Blocking::kAllowed, later_queries));
    }
  });
  EXPECT_TRUE(wait_until(kTestTimeout, [&] {
    const Result<Bytes> content = queries.run_continuation(Blocking::kForbidden);
    return !content && content.error().code == EWOULDBLOCK;
  }));
  worker.request_stop();
  EXPECT_TRUE(queries.run_continuation(Blocking::kAllowed));
}

INSTANTIATE_TEST_SUITE_P(BothFiles, EvidenceFilesTest, testing::Values("progress", "evidence"));

class CommandLoopTest : public ProviderTest {
 protected:
  // Returns `evidence` after four rounds, before each of which `target` has reaped a child.
  std::string read_evidence(const Target& target) {
    const EntryPointer file = open_path(target.get_path("evidence")).value();
    const auto read_fault_count = [&] {
      return parse_process_stat(target.read_proc_file("stat")).value().child_page_fault_count;
    };
    std::string content;
    for (int round = 0; round < 4; ++round) {
      const uint64_t fault_count = read_fault_count();
      EXPECT_TRUE(wait_until(kTestTimeout, [&] { return read_fault_count() > fault_count; }));
      std::this_thread::sleep_for(std::chrono::milliseconds(150));  // Past the start of the next command.
      AnswerCache answers;
      QueryContext queries(answers);
      content = file->read_with_queries({}, Blocking::kAllowed, queries).value().view;
    }
    return content;
  }
};

TEST_F(CommandLoopTest, StarvedCommandsAreBulkWork) {
  const std::string shell = fmt::format("exec taskset -c {} sh -c", sched_getcpu());
  const Target competitor(shell + " 'echo $$; yes >/dev/null & yes >/dev/null'");
  const Target target(shell + " 'echo $$; exec nice -n 19 sh -c \"while :; do env true; done\"'");
  EXPECT_THAT(read_evidence(target), testing::HasSubstr("unlisted_work: bulk"));
}

TEST_F(CommandLoopTest, SleepingCommandsAreLittleWork) {
  const Target target("echo $$; while :; do (sleep 1; :); done");
  EXPECT_THAT(read_evidence(target), testing::HasSubstr("unlisted_work: little"));
}

}  // namespace
}  // namespace tgfs::process
