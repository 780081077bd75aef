#include "runtime/transport/tls_stream.h"

#include <sys/socket.h>

#include <algorithm>

namespace tgfs {

Result<std::string_view> TlsStream::read(ReadBuffer& buffer) {
  const size_t prefix_size = received_record_prefix_.copy(buffer.data(), buffer.size());
  const ssize_t size = recv(socket_.get(), &buffer[prefix_size], buffer.size() - prefix_size, 0);
  if (size > 0) return decrypt_records(std::span(buffer).first(prefix_size + size));
  if (size == 0) return make_error(ECONNRESET, "connection closed by the peer");
  if (errno != EAGAIN) return make_system_error("connection failed");
  return std::string_view();
}

Result<std::string_view> TlsStream::decrypt_records(std::span<char> input) {
  char* const plaintext_begin = input.data();
  char* plaintext_end = plaintext_begin;
  while (input.size() >= kRecordHeaderBytes) {
    const size_t record_size = decode_record_size(input);
    if (record_size > kMaxRecordBytes)
      return make_error(EPROTO, "a TLS record has {} bytes, more than {}", record_size, kMaxRecordBytes);
    if (record_size > input.size()) break;
    const auto plaintext = read_cipher_.decrypt_record(input.first(record_size));
    if (!plaintext) return plaintext;
    plaintext_end = std::copy(plaintext->begin(), plaintext->end(), plaintext_end);
    input = input.subspan(record_size);
  }
  received_record_prefix_.assign(input.data(), input.size());
  return std::string_view(plaintext_begin, plaintext_end);
}

Result<size_t> TlsStream::write(std::string_view data) {
  data = data.substr(0, kMaxPlaintextBytes);
  std::array<char, kMaxRecordBytes> buffer;
  const auto record = unsent_record_suffix_.empty() ? write_cipher_.encrypt_record(data, buffer)
                                                    : std::string_view(unsent_record_suffix_);
  if (!record) return forward_error(record);
  const ssize_t size = send(socket_.get(), record->data(), record->size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return make_system_error("connection failed");
  unsent_record_suffix_ = record->substr(std::max<ssize_t>(size, 0));
  return unsent_record_suffix_.empty() ? data.size() : 0;
}

}  // namespace tgfs
