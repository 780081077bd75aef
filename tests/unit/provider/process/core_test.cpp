#include <future>

#include "fixture.h"
#include "provider/arch/abi.h"

namespace tgfs::process {
namespace {

using CoreTest = ProviderTest;

TEST_F(CoreTest, WaitsForTracerOfAnotherRead) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_until_settled());
  if (!arch::kCanAlwaysCompleteCalls) {
    ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  }
  const auto read_headers = [&] {
    for (int iteration = 0; iteration < 20; ++iteration) {
      const auto header = open_path(target.get_path("core")).value()->read({.length = 4}, Blocking::kAllowed);
      EXPECT_EQ(header ? std::string(header->view) : format_error(header.error()), "\177ELF");
    }
  };
  auto other_reader = std::async(std::launch::async, read_headers);
  read_headers();
  other_reader.get();
}

}  // namespace
}  // namespace tgfs::process
