// Two environments on one event loop.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "loop_test_support.h"
#include "runtime/transport/tls_environment.h"

namespace tgfs {

inline constexpr SessionKey kKey = {1, 2, 3};

inline std::string make_pattern(size_t size) {
  std::string pattern(size, '\0');
  for (size_t index = 0; index < size; ++index) pattern[index] = static_cast<char>(index % 251);
  return pattern;
}

inline SocketAddress get_loopback() { return SocketAddress::parse("127.0.0.1").value(); }

// Records the events of one environment.
struct Peer final : StateMachine {
  explicit Peer(EventLoop& loop, TransportConfig config = {}, const SessionKey& key = kKey,
                std::string_view protocol_name = kProtocolName)
      : tls_context(TlsContext::create(key, protocol_name).value()) {
    config.listen_address = get_loopback();
    environment = create_tls_environment(loop, *tls_context, config).value();
    environment->start(*this, [this](Status status) { exit_status = std::move(status); });
  }

  LinkId send_to(const SocketAddress& address, std::string_view message) {
    const LinkId link = environment->open_link(address.to_string());
    environment->send_message(link, message);
    return link;
  }
  SocketAddress get_address() const { return environment->get_listen_address(); }

  void handle_message(LinkId link, std::string_view message) override {
    if (should_close_on_message) environment->close_link(link);
    last_link = link;
    messages.emplace_back(message);
  }
  void handle_link_closed(LinkId link, const Error& error) override {
    EXPECT_TRUE(error_codes.emplace(link, error.code).second);
  }
  void advance_time() override { message_counts_at_wakeup.push_back(messages.size()); }

  std::unique_ptr<TlsContext> tls_context;
  std::unique_ptr<TlsEnvironment> environment;
  bool should_close_on_message = false;
  LinkId last_link = kNoLink;
  std::vector<std::string> messages;
  std::map<LinkId, int> error_codes;
  std::vector<size_t> message_counts_at_wakeup;
  std::optional<Status> exit_status;
};

class TlsEnvironmentTest : public testing::Test {
 protected:
  bool wait_for_messages(const Peer& peer, size_t count) {
    return run_until(*loop_, [&] { return peer.messages.size() >= count; });
  }
  int wait_for_error_code(Peer& peer, LinkId link) {
    return run_until(*loop_, [&] { return peer.error_codes.contains(link); }) ? peer.error_codes[link] : 0;
  }
  LinkId establish_link(Peer& client) {
    const LinkId link = client.send_to(server_.get_address(), "hello");
    EXPECT_TRUE(wait_for_messages(server_, 1));
    server_.messages.clear();
    return link;
  }

  std::unique_ptr<EventLoop> loop_ = create_event_loop();
  Peer server_{*loop_};
  Peer client_{*loop_};
};

}  // namespace tgfs
