#include "runtime/transport/tls_environment.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <filesystem>

#include "environment_test_support.h"
#include "full_listener.h"
#include "runtime/transport/background_sender.h"
#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::string_view kPartialTlsRecord = "\x16\x03\x01";

// A connection without TLS that has sent `data`.
FileDescriptor connect_plain(const Peer& server, std::string_view data) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress address = server.get_address();
  EXPECT_EQ(connect(connection.get(), address.get_native(), address.get_native_size()), 0);
  EXPECT_EQ(send(connection.get(), data.data(), data.size(), 0), data.size());
  return connection;
}

bool is_closed_by_peer(const FileDescriptor& connection) {
  std::array<char, 256> buffer{};
  const ssize_t size = recv(connection.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  return size == 0 || (size < 0 && errno != EAGAIN);
}

TEST_F(TlsEnvironmentTest, DeliversMessagesOfAllSizesInOrderBothWays) {
  std::vector<std::string> expected;
  for (const size_t size : {0, 1, 16379, 16380, 16381, 20 << 20, 5, 100000, 0})
    expected.push_back(make_pattern(size));
  for (int index = 0; index < 1000; ++index) expected.push_back(std::to_string(index));
  const LinkId link = client_.environment->open_link(server_.get_address().to_string());
  for (const std::string& message : expected) client_.environment->send_message(link, message);
  ASSERT_TRUE(wait_for_messages(server_, expected.size()));
  for (const std::string& message : server_.messages)
    server_.environment->send_message(server_.last_link, message);
  ASSERT_TRUE(wait_for_messages(client_, expected.size()));
  EXPECT_TRUE(client_.messages == expected);
}

TEST_F(TlsEnvironmentTest, BulkMessagesKeepTheirOrderAndFollowEarlierMessages) {
  std::vector<std::string> expected = {make_pattern(3 << 20)};
  const LinkId link = client_.send_to(server_.get_address(), expected.front());
  for (const size_t size : {0, 1, 16371, 16376, 16377, 5 << 20, 5, 100000, 0})
    client_.environment->send_bulk_message(link, expected.emplace_back(make_pattern(size)));
  ASSERT_TRUE(wait_for_messages(server_, expected.size()));
  EXPECT_TRUE(server_.messages == expected);
}

TEST_F(TlsEnvironmentTest, MessagesOvertakeABulkMessageInTransit) {
  const LinkId link = establish_link(client_);
  const std::string bulk_message = make_pattern(kMaxMessageBytes);
  client_.environment->send_bulk_message(link, bulk_message);
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.environment->is_link_congested(server_.last_link); }));
  client_.environment->send_message(link, make_pattern(50000));
  client_.environment->send_message(link, "resume");
  ASSERT_TRUE(wait_for_messages(server_, 3));
  EXPECT_TRUE(server_.messages == std::vector<std::string>({make_pattern(50000), "resume", bulk_message}));
}

TEST_F(TlsEnvironmentTest, PauseHoldsOnlyBackgroundMessages) {
  const LinkId link = establish_link(client_);
  const LinkId other_link = establish_link(client_);
  const std::string payload = make_pattern(300'000);
  client_.environment->pause_background_messages(Clock::now() + 1h);
  client_.environment->send_background_message(link, "head", payload);
  client_.environment->send_bulk_message(other_link, payload + payload);
  ASSERT_TRUE(wait_for_messages(server_, 1));
  client_.environment->send_message(link, "resume");
  ASSERT_TRUE(wait_for_messages(server_, 2));
  EXPECT_TRUE(server_.messages == std::vector<std::string>({payload + payload, "resume"}));
  EXPECT_TRUE(client_.environment->is_link_congested(link));
  // An exit does not wait for the pause.
  client_.environment->request_exit({});
  ASSERT_TRUE(wait_for_messages(server_, 3));
  EXPECT_TRUE(server_.messages.back() == "head" + payload);
}

TEST_F(TlsEnvironmentTest, BackgroundMessageFollowsTheLatestPause) {
  const LinkId link = establish_link(client_);
  const std::string payload = make_pattern(300'000);
  const TimePoint end = Clock::now() + 60ms;
  client_.environment->pause_background_messages(end - 30ms);
  client_.environment->send_background_message(link, "head", payload);
  client_.environment->pause_background_messages(end + 1h);
  client_.environment->pause_background_messages(end);
  ASSERT_TRUE(wait_for_messages(server_, 1));
  EXPECT_GE(Clock::now(), end);
  EXPECT_TRUE(server_.messages.front() == "head" + payload);
}

TEST_F(TlsEnvironmentTest, SmallBackgroundMessageDoesNotWaitForALargeOne) {
  const LinkId link = establish_link(client_);
  const std::string payload = make_pattern(300'000);
  client_.environment->send_background_message(link, "head", payload);
  client_.environment->send_background_message(link, "head", "small");
  ASSERT_TRUE(wait_for_messages(server_, 2));
  EXPECT_TRUE(server_.messages == std::vector<std::string>({"headsmall", "head" + payload}));
}

TEST_F(TlsEnvironmentTest, PauseIsNoStallOfThePeer) {
  Peer client(*loop_, {.link = {.stall_timeout = 20ms}});
  const LinkId link = establish_link(client);
  const TimePoint end = Clock::now() + 100ms;
  client.environment->pause_background_messages(end + 1h);
  client.environment->send_background_message(link, "head", make_pattern(100'000));
  const auto timer = loop_->create_timer([] {});
  timer->set_expiry(end);
  ASSERT_TRUE(run_until(*loop_, [&] { return Clock::now() >= end; }));
  EXPECT_TRUE(client.environment->is_link_congested(link));  // A closed link is not.
}

TEST(BackgroundSender, BacksOffOnlyFromALongRunQueueAfterAPause) {
  EXPECT_EQ(compute_send_backoff(50ms, /*time_since_pause=*/1s), Duration());
  EXPECT_LT(compute_send_backoff(1ms, 10ms), 100us);
  EXPECT_GT(compute_send_backoff(5ms, 10ms), 5ms);
  EXPECT_LE(compute_send_backoff(1h, 10ms), 100ms);
}

TEST_F(TlsEnvironmentTest, BacklogToAHostExplainsTheSilenceOfOnlyItsOtherLinks) {
  Peer client(*loop_, {.handshake = {.timeout = 1h}});
  Environment& environment = *client.environment;
  const FullListener same_host("127.0.0.1");
  const FullListener other_host("127.0.0.2");
  const LinkId busy_link = establish_link(client);
  const LinkId displaced_link = client.send_to(same_host.get_address(), "a");
  const LinkId lost_link = client.send_to(other_host.get_address(), "a");
  ASSERT_TRUE(environment.is_host_silent(displaced_link) && environment.is_host_silent(lost_link));
  EXPECT_FALSE(environment.is_link_congested(displaced_link));

  const std::string message = make_pattern(4 << 20);
  // The scan above stays valid for 50 ms. The next one must directly follow the first message, because the
  // server's receive buffer can then grow until no message leaves a backlog.
  run_for(*loop_, 60ms);
  environment.send_message(busy_link, message);
  ASSERT_TRUE(run_until(*loop_, [&] {
    if (server_.messages.empty()) return environment.is_link_congested(displaced_link);
    server_.messages.clear();
    environment.send_message(busy_link, message);
    return false;
  }));
  EXPECT_FALSE(environment.is_link_congested(lost_link));
  EXPECT_TRUE(run_until(*loop_, [&] { return !environment.is_link_congested(displaced_link); }));
}

TEST_F(TlsEnvironmentTest, LinksToASilentHostHoldFewSpareDescriptors) {
  constexpr int kLinkCount = 128;
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  Peer client(*loop_, {.handshake = {.timeout = 1h}});
  const FullListener silent_host("127.0.0.1");
  const auto earlier_count = count_descriptors();
  for (int index = 0; index < kLinkCount; ++index)
    client.environment->begin_response_wait(client.send_to(silent_host.get_address(), "a"));
  // One event retries all links that are due.
  ASSERT_TRUE(run_until(*loop_, [&] { return count_descriptors() >= earlier_count + kLinkCount + 16; }));
  EXPECT_EQ(count_descriptors(), earlier_count + kLinkCount + 16);
}

TEST_F(TlsEnvironmentTest, RejectsAnotherKeyOrVersionWithoutTellingTheStateMachine) {
  Peer other_key(*loop_, {}, SessionKey{9});
  Peer other_version(*loop_, {}, kKey, "tgfs/other");
  EXPECT_EQ(wait_for_error_code(other_key, other_key.send_to(server_.get_address(), "a")), EKEYREJECTED);
  EXPECT_EQ(wait_for_error_code(other_version, other_version.send_to(server_.get_address(), "a")),
            EPROTONOSUPPORT);
  EXPECT_TRUE(server_.messages.empty());
  EXPECT_TRUE(server_.error_codes.empty());
}

TEST_F(TlsEnvironmentTest, ReportsFailedConnectionsAfterOpenLinkReturns) {
  server_.environment->request_exit({});
  const LinkId refused_link = client_.send_to(server_.get_address(), "a");
  const LinkId malformed_link = client_.environment->open_link("no address");
  client_.environment->close_link(client_.environment->open_link("no address"));
  EXPECT_TRUE(client_.error_codes.empty());
  EXPECT_EQ(wait_for_error_code(client_, refused_link), ECONNREFUSED);
  EXPECT_EQ(wait_for_error_code(client_, malformed_link), EINVAL);
  EXPECT_EQ(client_.error_codes.size(), 2);
}

TEST_F(TlsEnvironmentTest, HandshakeTimesOutOnBothSides) {
  Peer peer(*loop_, {.handshake = {.timeout = 20ms}});
  const FileDescriptor silent_listener = create_listening_socket(get_loopback()).value();
  EXPECT_EQ(wait_for_error_code(peer, peer.send_to(get_local_address(silent_listener.get()), "a")),
            ETIMEDOUT);
  const FileDescriptor connection = connect_plain(peer, kPartialTlsRecord);
  EXPECT_TRUE(run_until(*loop_, [&] { return is_closed_by_peer(connection); }));
}

TEST_F(TlsEnvironmentTest, ClosedLinkDeliversNoFurtherEvent) {
  server_.should_close_on_message = true;
  const LinkId link = client_.send_to(server_.get_address(), "first");
  client_.environment->send_message(link, "second");
  EXPECT_NE(wait_for_error_code(client_, link), 0);
  EXPECT_THAT(server_.messages, ElementsAre("first"));
  EXPECT_TRUE(server_.error_codes.empty());
}

TEST_F(TlsEnvironmentTest, OversizedMessageClosesTheLink) {
  const std::string oversized_message(kMaxMessageBytes + 1, 'x');
  EXPECT_EQ(wait_for_error_code(client_, client_.send_to(server_.get_address(), oversized_message)),
            EMSGSIZE);
}

TEST_F(TlsEnvironmentTest, StalledQueueClosesTheLinkAndReturnsItsMemory) {
  Peer client(*loop_, {.link = {.stall_timeout = 50ms}});
  const FileDescriptor listener = create_listening_socket(get_loopback()).value();
  const uint64_t initial_bytes = get_process_budget()->get_used_bytes();
  const LinkId link = client.send_to(get_local_address(listener.get()), std::string(1 << 20, 'x'));
  EXPECT_GE(get_process_budget()->get_used_bytes(), initial_bytes + (1 << 20));
  EXPECT_EQ(wait_for_error_code(client, link), ENOBUFS);
  EXPECT_EQ(get_process_budget()->get_used_bytes(), initial_bytes);
}

TEST_F(TlsEnvironmentTest, MessageBeyondTheBudgetIsReplacedBySenderOrReceiver) {
  const auto replace_message = [](std::string_view prefix, const Error& error) -> std::optional<std::string> {
    if (prefix.front() != 'x') return std::nullopt;
    return std::string(get_error_name(error.code));
  };
  Peer peer(*loop_, {.link = {.replace_message = replace_message}});
  MemoryReservation all_memory(get_process_budget());
  all_memory.force_size(get_process_budget()->get_limit_bytes());
  const std::string irreplaceable_message(1 << 20, 'y');
  for (const auto& [sender, receiver] : {std::pair(&client_, &peer), std::pair(&peer, &server_)}) {
    const LinkId link = sender->send_to(receiver->get_address(), std::string(1 << 20, 'x'));
    sender->environment->send_message(link, irreplaceable_message);
    sender->environment->send_message(link, "x");
    ASSERT_TRUE(wait_for_messages(*receiver, 3));
    EXPECT_THAT(receiver->messages, ElementsAre("ENOMEM", irreplaceable_message, "x"));
  }
}

TEST_F(TlsEnvironmentTest, ExitDeliversQueuedMessages) {
  Peer client(*loop_, {.exit_timeout = 1min});
  const LinkId link = client.send_to(server_.get_address(), std::string(10 << 20, 'x'));
  client.environment->send_bulk_message(link, std::string(1 << 20, 'y'));
  client.environment->request_exit(make_error(EIO, "cause"));
  ASSERT_TRUE(run_until(*loop_, [&] { return client.exit_status.has_value(); }));
  EXPECT_EQ(client.exit_status->error().message, "cause");
  EXPECT_EQ(server_.messages.size(), 2);
}

TEST_F(TlsEnvironmentTest, ReadyInputPrecedesTheWakeup) {
  constexpr size_t kLinkCount = 200;
  std::vector<LinkId> links;
  while (links.size() < kLinkCount) links.push_back(establish_link(client_));
  for (const LinkId link : links) client_.environment->send_message(link, "reply");
  server_.environment->set_wakeup(server_.environment->get_time());
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.message_counts_at_wakeup.size() == 2; }));
  EXPECT_THAT(server_.message_counts_at_wakeup, ElementsAre(0, kLinkCount));
}

TEST_F(TlsEnvironmentTest, KeylessConnectionsAreBoundedAndDoNotDisplaceOthers) {
  constexpr int kLimit = 16;
  constexpr int kConnectionCount = 100;
  Peer server(*loop_, {.handshake = {.max_anonymous_count = kLimit}});
  client_.send_to(server.get_address(), "before");
  std::vector<FileDescriptor> connections;
  while (connections.size() < kConnectionCount)
    connections.push_back(connect_plain(server, kPartialTlsRecord));
  client_.send_to(server.get_address(), "after");
  EXPECT_TRUE(wait_for_messages(server, 2));
  EXPECT_TRUE(run_until(*loop_, [&] {
    return std::count_if(connections.begin(), connections.end(), is_closed_by_peer) >=
           kConnectionCount - kLimit;
  }));
}

TEST_F(TlsEnvironmentTest, AcceptThreadsPassEveryLinkToTheEventLoop) {
  constexpr size_t kLinkCount = 100;
  Peer server(*loop_, {.handshake = {.accept_thread_count = 3}});
  for (size_t index = 0; index < kLinkCount; ++index) client_.send_to(server.get_address(), "join");
  EXPECT_TRUE(wait_for_messages(server, kLinkCount));
  EXPECT_TRUE(client_.error_codes.empty());
}

TEST_F(TlsEnvironmentTest, AcceptsAgainAfterDescriptorExhaustion) {
  // UndefinedBehaviorSanitizer needs a pipe for its first check of each dynamic type.
  establish_link(client_);
  client_.send_to(server_.get_address(), "a");
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit exhausted_limit = {0, original_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted_limit);
  run_for(*loop_, 30ms);
  setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_TRUE(server_.messages.empty());
  EXPECT_TRUE(wait_for_messages(server_, 1));
}

}  // namespace
}  // namespace tgfs
