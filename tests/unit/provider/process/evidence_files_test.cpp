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

}  // namespace
}  // namespace tgfs::process
