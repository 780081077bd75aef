#include <gtest/gtest.h>

#include "runtime/transport/host_address.h"

namespace tgfs {
namespace {

TEST(SocketAddress, RoundTripsThroughText) {
  for (const char* text : {"127.0.0.1:80", "0.0.0.0:0", "[::1]:65535"}) {
    EXPECT_EQ(SocketAddress::parse(text).value().to_string(), text);
  }
  EXPECT_EQ(SocketAddress::parse("::1").value().to_string(), "[::1]:0");
}

TEST(SocketAddress, RefusesMalformedText) {
  for (const char* text :
       {"", ":", ":80", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:8x", "localhost:80", "[::1"}) {
    EXPECT_FALSE(SocketAddress::parse(text)) << text;
  }
}

TEST(SocketAddress, ComparesPrefixesByBit) {
  const SocketAddress address = SocketAddress::parse("127.1.130.7").value();
  const SocketAddress network = SocketAddress::parse("127.1.128.0").value();
  EXPECT_TRUE(address.has_prefix(network, 22));
  EXPECT_FALSE(address.has_prefix(network, 23));
  EXPECT_FALSE(address.has_prefix(SocketAddress::parse("::").value(), 0));
}

TEST(HostAddress, ChoosesLoopbackOnlyForLoopbackNetwork) {
  EXPECT_EQ(find_address_in_network("127.0.0.0/8").value().to_string(), "127.0.0.1:0");
  const auto address = find_address_in_network("0.0.0.0/0");
  EXPECT_TRUE(address ? !address->is_loopback() : address.error().code == EADDRNOTAVAIL);
}

TEST(HostAddress, RefusesBadOrForeignNetwork) {
  for (const char* text : {"127.0.0.0", "127.0.0.0/33", "127.0.0.0/", "lo/8"}) {
    EXPECT_EQ(find_address_in_network(text).error().code, EINVAL) << text;
  }
  EXPECT_EQ(find_address_in_network("127.77.0.0/16").error().code, EADDRNOTAVAIL);
}

}  // namespace
}  // namespace tgfs
