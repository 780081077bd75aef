#include "tgfs/launch/interruption.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace tgfs {
namespace {

TEST(Interruption, OnlyTheEndOfInputIsAHangup) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ASSERT_EQ(dup2(descriptors[0], STDIN_FILENO), STDIN_FILENO);
  catch_end_of_input();

  ASSERT_EQ(raise(SIGIO), 0);
  EXPECT_TRUE(check_interruption());

  close(descriptors[1]);
  const Status status = check_interruption();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "interrupted by SIGHUP");
}

}  // namespace
}  // namespace tgfs
