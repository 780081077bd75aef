#include "runtime/transport/tls_stream.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>

#include "runtime/transport/tls_negotiation.h"

namespace tgfs {
namespace {

class TlsStreamTest : public testing::Test {
 protected:
  TlsStreamTest() { connect_streams(); }

  void connect_streams() {
    DescriptorPair sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    TlsNegotiation client(*context_, std::move(sockets.first), TlsSide::kClient);
    TlsNegotiation server(*context_, std::move(sockets.second), TlsSide::kServer);
    for (TlsNegotiation* side : {&client, &server, &client, &server}) EXPECT_TRUE(side->continue_handshake());
    writer_ = client.take_stream();
    reader_ = server.take_stream();
  }

  // Reads as the event loop does: only while the socket is readable.
  std::string read_ready_input() {
    std::string input;
    for (pollfd request{reader_->get_descriptor(), POLLIN}; poll(&request, 1, 0) == 1;)
      input += reader_->read(buffer_).value();
    return input;
  }

  std::unique_ptr<TlsContext> context_ = TlsContext::create(SessionKey{7}).value();
  std::optional<TlsStream> writer_;
  std::optional<TlsStream> reader_;
  TlsStream::ReadBuffer buffer_{};
};

TEST_F(TlsStreamTest, NegotiatesTls13WithX25519OnBothSides) {
  static int handshake_count;
  handshake_count = 0;
  SSL_CTX_set_info_callback(context_->get_native(), [](const SSL* connection, int event, int /*value*/) {
    if (event != SSL_CB_HANDSHAKE_DONE) return;
    ++handshake_count;
    EXPECT_EQ(SSL_version(connection), TLS1_3_VERSION);
    EXPECT_EQ(SSL_get_negotiated_group(const_cast<SSL*>(connection)), NID_X25519);
    EXPECT_STREQ(SSL_get_cipher_name(connection), "TLS_AES_128_GCM_SHA256");
  });
  connect_streams();
  EXPECT_EQ(handshake_count, 2);
}

TEST_F(TlsStreamTest, LeavesNoRecordBehindAnEmptySocket) {
  std::mt19937 generator(1);
  for (int round = 0; round < 300; ++round) {
    std::string expected;
    for (const size_t total_size = generator() % 150'000; expected.size() < total_size;) {
      const size_t size = generator() % 2 == 0 ? kMaxPlaintextBytes : 1 + generator() % 4000;
      const std::string record(size, static_cast<char>(generator()));
      ASSERT_EQ(writer_->write(record), size);
      expected += record;
    }
    ASSERT_TRUE(read_ready_input() == expected) << "round " << round;
  }
}

TEST_F(TlsStreamTest, UpdatesItsKeyAlsoWhileTheSocketIsFull) {
  static int update_count;
  update_count = 0;
  SSL_CTX_set_msg_callback(context_->get_native(),
                           [](int is_sent, int, int type, const void* message, size_t, SSL*, void*) {
                             if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                                 *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE)
                               ++update_count;
                           });
  connect_streams();
  writer_->set_max_records_per_key(2);
  std::string expected;
  std::string input;
  for (int index = 0; index < 1001; ++index) {
    const std::string record(index % 3 == 0 ? 1 : kMaxPlaintextBytes, static_cast<char>(index));
    while (writer_->write(record).value() == 0) input += read_ready_input();
    expected += record;
  }
  EXPECT_TRUE(input + read_ready_input() == expected);
  EXPECT_EQ(update_count, 500);
}

TEST_F(TlsStreamTest, DeliversTheLastRecordBeforeTheEndOfTheStream) {
  const std::string record(kMaxPlaintextBytes, 'x');
  ASSERT_TRUE(writer_->write(record));
  writer_.reset();
  EXPECT_EQ(reader_->read(buffer_), record);
  EXPECT_EQ(reader_->read(buffer_).error().code, ECONNRESET);
}

// There are more such streams than shared buffers.
TEST_F(TlsStreamTest, StreamsKeepTheirPartialRecordsApart) {
  struct Connection {
    TlsStream writer;
    TlsStream reader;
    std::string rest;
  };
  constexpr size_t kRecordBytes = 5000;
  std::vector<Connection> connections;
  for (char letter = 'a'; letter < 'g'; ++letter, connect_streams()) {
    ASSERT_TRUE(writer_->write(std::string(kRecordBytes, letter)));
    const ssize_t size = recv(reader_->get_descriptor(), buffer_.data(), buffer_.size(), 0);
    // The first stream gets a part of the header, and the second one exactly the header.
    const size_t prefix_size = 3 + 2 * connections.size() * connections.size() * connections.size();
    ASSERT_EQ(send(writer_->get_descriptor(), buffer_.data(), prefix_size, 0), prefix_size);
    std::string rest(buffer_.data() + prefix_size, size - prefix_size);
    EXPECT_EQ(read_ready_input(), "");
    EXPECT_TRUE(reader_->has_partial_record());
    connections.push_back({std::move(*writer_), std::move(*reader_), std::move(rest)});
  }
  for (char letter = 'a'; auto& [writer, reader, rest] : connections) {
    ASSERT_EQ(send(writer.get_descriptor(), rest.data(), rest.size(), 0), rest.size());
    EXPECT_TRUE(reader.read(buffer_) == std::string(kRecordBytes, letter++));
  }
}

TEST_F(TlsStreamTest, RejectsAModifiedRecord) {
  ASSERT_TRUE(writer_->write("message"));
  const ssize_t size = recv(reader_->get_descriptor(), buffer_.data(), buffer_.size(), 0);
  buffer_.at(size - 1) ^= 1;
  ASSERT_EQ(send(writer_->get_descriptor(), buffer_.data(), size, 0), size);
  EXPECT_EQ(reader_->read(buffer_).error().code, EPROTO);
}

}  // namespace
}  // namespace tgfs
