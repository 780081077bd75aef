#include "runtime/transport/tls_stream.h"

#include <endian.h>
#include <openssl/ssl.h>

#include "runtime/transport/tls_error.h"
#include "runtime/transport/tls_scratch.h"

namespace tgfs {
namespace {

// One call with read-ahead returns one record, and buffers little more than one further record's bytes. Those
// may end in a third record that is only begun.
constexpr size_t kMinReadAheadSpace = 4 * kMaxPlaintextBytes;

}  // namespace

EndpointId get_endpoint_id(const SSL* connection, bool is_server) {
  std::array<uint64_t, 2> words{};
  (is_server ? SSL_get_server_random : SSL_get_client_random)(
      connection, reinterpret_cast<unsigned char*>(words.data()), sizeof words);
  return {le64toh(words[0]), le64toh(words[1])};
}

TlsStream::TlsStream(std::unique_ptr<StreamSocket> socket, SslPointer connection)
    : socket_(std::move(socket)), connection_(std::move(connection)) {}

EndpointId TlsStream::get_local_id() const {
  return get_endpoint_id(connection_.get(), SSL_is_server(connection_.get()) == 1);
}

EndpointId TlsStream::get_peer_id() const {
  return get_endpoint_id(connection_.get(), SSL_is_server(connection_.get()) == 0);
}

Result<std::string_view> TlsStream::read(ReadBuffer& buffer) {
  const TlsScratchScope scope;
  SSL* const connection = connection_.get();
  size_t size = 0;
  for (bool has_more = true; has_more;) {
    // Read-ahead takes a short record with one system call. It ends in time for `buffer` to take all that
    // libssl holds, because the event loop watches only the socket.
    const bool has_space = buffer.size() - size >= kMinReadAheadSpace;
    if (std::exchange(reads_ahead_, has_space) != has_space)
      SSL_set_read_ahead(connection, has_space ? 1 : 0);
    size_t record_size = 0;
    if (SSL_read_ex(connection, &buffer[size], buffer.size() - size, &record_size) != 1) {
      const Result<TlsState> state = classify_tls_failure(connection, 0);
      // A closed socket stays readable, so the next call reports it.
      if (!state && (size == 0 || state.error().code == EPROTO)) return forward_error(state);
      // libssl does not count a header that it has parsed as pending.
      has_partial_record_ =
          SSL_has_pending(connection) == 1 || std::string_view(SSL_rstate_string(connection)) == "RB";
      break;
    }
    has_partial_record_ = false;
    size += record_size;
    has_more = SSL_has_pending(connection) == 1 || (has_space && record_size == kMaxPlaintextBytes);
  }
  return std::string_view(buffer.data(), size);
}

Result<size_t> TlsStream::write(std::string_view data) {
  const TlsScratchScope scope;
  size_t size = 0;
  if (SSL_write_ex(connection_.get(), data.data(), data.size(), &size) != 1)
    return classify_tls_failure(connection_.get(), 0).map([](TlsState) { return size_t{0}; });
  record_count_ += (size + kMaxPlaintextBytes - 1) / kMaxPlaintextBytes;
  // The next call sends the update. The peer need not answer, so a read never has to write.
  if (record_count_ >= max_records_per_key_ &&
      SSL_key_update(connection_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    record_count_ = 0;
  return size;
}

}  // namespace tgfs
