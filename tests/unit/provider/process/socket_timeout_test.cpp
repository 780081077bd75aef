#include "provider/process/evidence/socket_timeout.h"
#include "provider/process/capture/socket_monitor.h"

#include <sys/socket.h>

#include "fixture.h"

namespace tgfs::process {
namespace {

TEST(SocketTimeoutTest, OnlyNetworkCgroupsAreCompared) {
  EXPECT_TRUE(have_equal_network_classes("0::/job/net_cls\n", "0::/user\n"));
  EXPECT_TRUE(
      have_equal_network_classes("3:net_cls,net_prio:/a\n2:cpu:/job\n", "3:net_cls,net_prio:/a\n2:cpu:/\n"));
  EXPECT_FALSE(have_equal_network_classes("3:net_cls,net_prio:/job\n", "3:net_cls,net_prio:/\n"));
  EXPECT_FALSE(have_equal_network_classes("4:net_prio:/job\n3:net_cls:/\n", "4:net_prio:/\n3:net_cls:/\n"));
}

TEST(SocketTimeoutTest, SocketIsReadOnlyAfterItHasLastedAndOnceInEachSleep) {
  const ProcessPointer process = Process::open(getpid()).value();
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto set_timeout = [&](time_t seconds) {
    const timeval timeout{seconds};
    ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)), 0);
  };
  SocketTimeoutReader reader;
  const auto read_wait = [&](uint64_t run_count) {
    MeasuredWait wait;
    wait.socket_option = {socket.get(), read_descriptor_link(*process, getpid(), socket.get()), SO_RCVTIMEO};
    reader.add_timeout(*process, run_count, wait);
    return wait;
  };
  set_timeout(7);
  EXPECT_TRUE(read_wait(1).socket_option);
  ASSERT_TRUE(wait_until(kTestTimeout, [&] { return !read_wait(1).socket_option; }));
  if (read_wait(1).has_unknown_timeout) GTEST_SKIP() << "pidfd_getfd is refused";
  EXPECT_EQ(read_wait(1).timeout_ms, 7000);

  set_timeout(9);
  EXPECT_FALSE(wait_until(std::chrono::milliseconds(300), [&] { return read_wait(1).timeout_ms != 7000; }));
  EXPECT_EQ(read_wait(2).timeout_ms, 9000);
}

}  // namespace
}  // namespace tgfs::process
