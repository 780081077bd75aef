// A socket filter drops the packets of a socket, which needs no privilege.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <openssl/ssl.h>

#include <random>

#include "base/common/awaited_response.h"
#include "environment_test_support.h"
#include "runtime/transport/datagram_socket.h"
#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr int kMaxDescriptor = 256;

// Returns this process's IPv4 sockets of `type` for which `matches` holds.
std::vector<int> find_sockets(int type, const std::function<bool(int)>& matches) {
  const auto get_option = [](int descriptor, int name) {
    int value = -1;
    socklen_t size = sizeof value;
    getsockopt(descriptor, SOL_SOCKET, name, &value, &size);
    return value;
  };
  std::vector<int> sockets;
  for (int descriptor = 0; descriptor < kMaxDescriptor; ++descriptor) {
    if (get_option(descriptor, SO_DOMAIN) == AF_INET && get_option(descriptor, SO_TYPE) == type &&
        matches(descriptor))
      sockets.push_back(descriptor);
  }
  return sockets;
}

std::vector<int> find_connections() {
  return find_sockets(SOCK_STREAM, [](int socket) { return get_tcp_status(socket).is_established; });
}

// With the listeners.
std::vector<int> find_accepted_sockets() {
  return find_sockets(SOCK_STREAM,
                      [](int socket) { return get_local_address(socket).get_port() <= kMaxDefaultPort; });
}

std::vector<int> find_datagram_sockets() {
  return find_sockets(SOCK_DGRAM, [](int) { return true; });
}

void set_loss(const std::vector<int>& sockets, uint32_t percent) {
  std::array<sock_filter, 5> code = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, 100), BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, percent, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
  const sock_fprog program{code.size(), code.data()};
  ASSERT_FALSE(sockets.empty());
  for (const int socket : sockets)
    ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

class LossRepairTest : public testing::Test {
 protected:
  void connect_peers() {
    link_ = client_.send_to(server_.get_address(), "hello");
    ASSERT_TRUE(run_until(*loop_, [&] { return !server_.messages.empty(); }));
  }

  // Sends `request` from `parent`, and awaits `response` from `child`.
  void exchange_messages(Peer& parent, LinkId link, Peer& child, const std::string& request,
                         const std::string& response) {
    parent.messages.clear();
    child.messages.clear();
    parent.environment->send_message(link, request);
    const AwaitedResponse request_wait(*parent.environment, link);
    ASSERT_TRUE(run_until(*loop_, [&] { return !child.messages.empty(); }));
    child.environment->send_message(child.last_link, response);
    // The probes of the first wait may have ended on a slow machine.
    const AwaitedResponse response_wait(*parent.environment, link);
    ASSERT_TRUE(run_until(*loop_, [&] { return !parent.messages.empty(); }));
    ASSERT_TRUE(child.messages == std::vector{request} && parent.messages == std::vector{response});
  }

  std::unique_ptr<EventLoop> loop_ = create_event_loop();
  Peer server_{*loop_, {.link = {.max_timeout_count = INT_MAX}}};
  Peer client_{*loop_, {.link = {.max_timeout_count = INT_MAX}}};
  LinkId link_ = kNoLink;
};

TEST_F(LossRepairTest, DeliversEachMessageOnceWhileTcpDeliversNothing) {
  connect_peers();
  set_loss(find_connections(), 100);
  exchange_messages(client_, link_, server_, "request", "response");
  exchange_messages(client_, link_, server_, make_pattern(25000), make_pattern(30000));
  exchange_messages(server_, server_.last_link, client_, "from the accepting end", make_pattern(2000));
  set_loss(find_connections(), 0);
  set_loss(find_datagram_sockets(), 100);
  exchange_messages(client_, link_, server_, "after the copies", make_pattern(300000));
  EXPECT_TRUE(client_.error_codes.empty() && server_.error_codes.empty());
}

TEST_F(LossRepairTest, KeepsTheStreamIntactWhileBothPathsLosePackets) {
  connect_peers();
  set_loss(find_connections(), 10);
  set_loss(find_datagram_sockets(), 20);
  std::mt19937 generator(1);
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    const size_t max_size = round % 4 == 0 ? 20000 : 1000;
    exchange_messages(client_, link_, server_, make_pattern(generator() % max_size),
                      make_pattern(generator() % max_size));
  }
  EXPECT_TRUE(client_.error_codes.empty() && server_.error_codes.empty());
}

TEST_F(LossRepairTest, ReplacesAConnectionThatGetsNoAnswer) {
  const std::vector<int> listeners = find_sockets(SOCK_STREAM, [](int) { return true; });
  set_loss(listeners, 100);
  const LinkId link = client_.send_to(server_.get_address(), "request");
  const AwaitedResponse response(*client_.environment, link);
  EXPECT_GT(client_.environment->get_host_silence(link), 0s);
  set_loss(find_sockets(SOCK_STREAM, [](int) { return true; }), 100);
  set_loss(listeners, 0);
  ASSERT_TRUE(run_until(*loop_, [&] { return !server_.messages.empty(); }));
  EXPECT_THAT(server_.messages, ElementsAre("request"));
}

TEST_F(LossRepairTest, RepairsTheLastMessageOfTheHandshake) {
  // The server's TCP receives nothing after the client's hello.
  SSL_CTX_set_client_hello_cb(
      server_.tls_context->get_native(),
      [](SSL*, int*, void*) {
        set_loss(find_accepted_sockets(), 100);
        return SSL_CLIENT_HELLO_SUCCESS;
      },
      nullptr);
  exchange_messages(client_, client_.environment->open_link(server_.get_address().to_string()), server_,
                    "request", "response");
}

TEST_F(LossRepairTest, HostIsSilentOnlyWhileNeitherPathAcknowledges) {
  connect_peers();
  set_loss(find_connections(), 100);
  set_loss(find_datagram_sockets(), 100);
  client_.environment->send_message(link_, "request");
  const AwaitedResponse response(*client_.environment, link_);
  // Longer than the interval of TCP's retransmissions.
  EXPECT_TRUE(run_until(*loop_, [&] { return client_.environment->get_host_silence(link_) > 500ms; }));
  set_loss(find_datagram_sockets(), 0);
  EXPECT_TRUE(run_until(*loop_, [&] { return client_.environment->get_host_silence(link_) == 0s; }));
  EXPECT_THAT(server_.messages, ElementsAre("hello", "request"));
}

TEST_F(LossRepairTest, HostThatOnlySendsIsSilent) {
  connect_peers();
  set_loss(find_accepted_sockets(), 100);
  set_loss(find_datagram_sockets(), 100);
  client_.environment->send_message(link_, "request");
  server_.environment->send_message(server_.last_link, "retransmitted");
  const AwaitedResponse response(*client_.environment, link_);
  ASSERT_TRUE(run_until(*loop_, [&] { return client_.environment->is_host_silent(link_); }));
  const Duration silence = client_.environment->get_host_silence(link_);
  run_for(*loop_, 500ms);
  EXPECT_GE(client_.environment->get_host_silence(link_), silence + 500ms);
}

TEST_F(LossRepairTest, ClosesALinkOnWhichOnlyDatagramsArrive) {
  Peer client(*loop_, {.link = {.max_timeout_count = 1}});
  const LinkId link = client.send_to(server_.get_address(), "hello");
  ASSERT_TRUE(run_until(*loop_, [&] { return !server_.messages.empty(); }));
  set_loss(find_connections(), 100);
  const AwaitedResponse response(*client.environment, link);
  ASSERT_TRUE(run_until(*loop_, [&] {
    client.environment->send_message(link, "request");
    return client.error_codes.contains(link);
  }));
  EXPECT_EQ(client.error_codes[link], ECONNRESET);
}

TEST_F(LossRepairTest, IgnoresDatagramsOfNoLink) {
  connect_peers();
  const FileDescriptor socket = create_datagram_socket(get_loopback()).value();
  const SocketAddress address = server_.get_address();
  for (const size_t size : {0, 1, 30, 5000})
    sendto(socket.get(), make_pattern(size).data(), size, 0, address.get_native(), address.get_native_size());
  send_datagram(socket.get(), address, {.receiver = {1, 2}, .is_probe = true, .data = make_pattern(1000)});
  set_loss(find_connections(), 100);
  exchange_messages(client_, link_, server_, "request", "response");
  DatagramBuffer buffer;
  EXPECT_FALSE(receive_datagram(socket.get(), buffer));
}

TEST_F(LossRepairTest, DaemonWhoseUdpPortIsTakenStillRepairsItsOwnLinks) {
  TransportConfig config{.listen_address = server_.get_address(), .link = {.max_timeout_count = INT_MAX}};
  server_.environment.reset();
  const FileDescriptor other_socket = create_datagram_socket(config.listen_address).value();
  server_.environment = create_tls_environment(*loop_, *server_.tls_context, config).value();
  server_.environment->start(server_, {});
  const LinkId link = server_.send_to(client_.get_address(), "hello");
  ASSERT_TRUE(run_until(*loop_, [&] { return !client_.messages.empty(); }));
  set_loss(find_connections(), 100);
  exchange_messages(server_, link, client_, "request", "response");
}

}  // namespace
}  // namespace tgfs
