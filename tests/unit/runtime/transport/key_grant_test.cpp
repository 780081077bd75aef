#include "runtime/transport/key_grant.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <csignal>
#include <future>

#include "runtime/transport/acceptor.h"
#include "runtime/transport/tcp_socket.h"
#include "unit/base/common/temporary_directory.h"

namespace tgfs {
namespace {

TEST(KeyGrantTest, FileThatOthersCanWriteGrantsNothing) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/key_grants";
  const PublicKey host = generate_key_pair().value().public_key;
  ASSERT_TRUE(save_key_grants(path, generate_key_pair().value(), {host}));
  EXPECT_TRUE(find_key_grant(path, host));
  ASSERT_EQ(chmod(path.c_str(), 0666), 0);
  EXPECT_FALSE(find_key_grant(path, host));
}

TEST(KeyGrantTest, OnlyAListedHostGetsTheKeyAndNoLink) {
  std::signal(SIGPIPE, SIG_IGN);
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/key_grants";
  const SessionKey key = generate_key().value();
  const auto context = TlsContext::create(key).value();
  context->set_grant_lookup(std::bind_front(find_key_grant, path));
  const auto loop = create_event_loop();
  const FileDescriptor listener = SocketAddress::parse("127.0.0.1").and_then(create_listening_socket).value();
  const auto acceptor =
      create_acceptor(*loop, *context, listener.get(), {}, [](TlsStream) { ADD_FAILURE(); });

  const KeyPair launcher = generate_key_pair().value();
  const auto fetch_key = [&](const KeyPair& host) {
    auto result = std::async(std::launch::async, [&] {
      auto fetched = fetch_session_key(get_local_address(listener.get()).to_string(), host,
                                       launcher.public_key, Clock::now() + std::chrono::minutes(1));
      loop->post_task([&] { loop->stop(); });
      return fetched;
    });
    loop->run();
    return result.get();
  };
  std::vector<KeyPair> hosts;
  std::vector<PublicKey> public_keys;
  while (hosts.size() < 5) public_keys.push_back(hosts.emplace_back(generate_key_pair().value()).public_key);
  ASSERT_TRUE(save_key_grants(path, launcher, public_keys));
  for (const KeyPair& host : hosts) EXPECT_EQ(fetch_key(host), key);

  const KeyPair stranger = generate_key_pair().value();
  EXPECT_EQ(fetch_key(stranger).error().code, EKEYREJECTED);
  EXPECT_EQ(fetch_key({stranger.private_key, hosts[0].public_key}).error().code, EKEYREJECTED);
  unlink(path.c_str());
  EXPECT_EQ(fetch_key(hosts[0]).error().code, EKEYREJECTED);
}

}  // namespace
}  // namespace tgfs
