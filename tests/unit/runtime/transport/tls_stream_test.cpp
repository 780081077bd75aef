// Checks the record layer against libssl's.
#include "runtime/transport/tls_stream.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "runtime/transport/tls_negotiation.h"

namespace tgfs {
namespace {

// A TlsStream on the side of the parameter, connected to a plain SSL object.
class TlsStreamTest : public testing::TestWithParam<TlsSide> {
 protected:
  TlsStreamTest() {
    std::array<int, 2> sockets{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
    TlsNegotiation negotiation(*context_, FileDescriptor(sockets[0]), GetParam());
    peer_socket_.reset(sockets[1]);
    SSL_set_fd(peer_.get(), peer_socket_.get());
    SSL_set_app_data(peer_.get(), &peer_secrets_);
    (GetParam() == TlsSide::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());
    for (int round = 0; round < 3; ++round) {
      SSL_do_handshake(peer_.get());
      EXPECT_TRUE(negotiation.continue_handshake());
    }
    stream_ = negotiation.take_stream().value();
  }

  // Returns the peer's next record instead of sending it.
  std::string make_peer_record(std::string_view plaintext) {
    BIO* output = BIO_new(BIO_s_mem());
    SSL_set0_wbio(peer_.get(), output);
    SSL_write(peer_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    return {buffer_.data(), static_cast<size_t>(BIO_read(output, buffer_.data(), sizeof buffer_))};
  }

  Result<std::string_view> receive_bytes(std::string_view bytes) {
    EXPECT_EQ(send(peer_socket_.get(), bytes.data(), bytes.size(), 0), bytes.size());
    return stream_->read(buffer_);
  }

  std::unique_ptr<TlsContext> context_ = TlsContext::create(SessionKey{7}).value();
  TrafficSecrets peer_secrets_;
  FileDescriptor peer_socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> peer_{SSL_new(context_->get_native()), SSL_free};
  std::optional<TlsStream> stream_;
  TlsStream::ReadBuffer buffer_{};
};

INSTANTIATE_TEST_SUITE_P(BothSides, TlsStreamTest, testing::Values(TlsSide::kClient, TlsSide::kServer));

TEST_P(TlsStreamTest, NegotiatesTls13WithX25519) {
  EXPECT_EQ(SSL_version(peer_.get()), TLS1_3_VERSION);
  EXPECT_EQ(SSL_get_negotiated_group(peer_.get()), NID_X25519);
}

TEST_P(TlsStreamTest, ExchangesRecordsWithLibssl) {
  // More than 256 records, so that the sequence number needs a second byte.
  for (int size = kMaxPlaintextBytes; size > 0; size -= 43) {
    const std::string message(size, static_cast<char>(size));
    ASSERT_EQ(stream_->write(message), message.size());
    ASSERT_EQ(SSL_read(peer_.get(), buffer_.data(), sizeof buffer_), size);
    ASSERT_EQ(std::string_view(buffer_.data(), size), message);
    ASSERT_EQ(SSL_write(peer_.get(), message.data(), size), size);
    ASSERT_EQ(stream_->read(buffer_).value(), message);
  }
}

TEST_P(TlsStreamTest, ReassemblesPaddedRecordsSplitAtAnyByte) {
  SSL_set_block_padding(peer_.get(), 16);
  for (size_t split = 1; split < 70; ++split) {
    std::string records = make_peer_record("first");
    records += make_peer_record("second");
    std::string plaintext(receive_bytes(records.substr(0, split)).value());
    plaintext += receive_bytes(records.substr(split)).value();
    EXPECT_EQ(plaintext, "firstsecond");
  }
}

TEST_P(TlsStreamTest, RejectsEveryModifiedOrTruncatedRecord) {
  const auto is_accepted = [this](std::string record) {
    return RecordCipher::create(*peer_secrets_.writing)->decrypt_record(record).has_value();
  };
  const std::string record = make_peer_record("stop");
  EXPECT_TRUE(is_accepted(record));
  for (size_t index = 0; index < record.size(); ++index) {
    std::string modified_record = record;
    modified_record[index] ^= 1;
    EXPECT_FALSE(is_accepted(modified_record)) << index;
    EXPECT_FALSE(is_accepted(record.substr(0, index))) << index;
  }
}

TEST_P(TlsStreamTest, RejectsRepeatedRecord) {
  const std::string record = make_peer_record("stop");
  EXPECT_EQ(receive_bytes(record).value(), "stop");
  EXPECT_FALSE(receive_bytes(record));
}

TEST_P(TlsStreamTest, RejectsOversizedRecordAtItsHeader) {
  EXPECT_FALSE(receive_bytes("\x17\x03\x03\xff\xff"));
}

TEST_P(TlsStreamTest, AlertEndsTheStream) {
  SSL_shutdown(peer_.get());
  EXPECT_FALSE(stream_->read(buffer_));
}

}  // namespace
}  // namespace tgfs
