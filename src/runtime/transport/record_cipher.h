// TLS 1.3 record protection (RFC 8446, sections 5.2, 5.3 and 7.3) with OpenSSL's HKDF and AES-128-GCM.
//
// As with kernel TLS, only the handshake runs in libssl. A link then keeps 80 bytes of keys and counters
// instead of an SSL object, whose cache misses were a fifth of a read's cost (journal/daemon-cost.md).
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

using TrafficSecret = std::array<unsigned char, 32>;

inline constexpr size_t kRecordHeaderBytes = 5;
inline constexpr size_t kMaxPlaintextBytes = 16384;
inline constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxPlaintextBytes + 256;

// Returns the size of the record that starts with `header`, the header included.
size_t decode_record_size(std::span<const char> header);

// Protects the records of one direction. Not copyable, because a copy would reuse nonces.
class RecordCipher {
 public:
  static Result<RecordCipher> create(const TrafficSecret& secret);
  RecordCipher(RecordCipher&&) = default;
  RecordCipher& operator=(RecordCipher&&) = default;

  // Returns the next record, in `buffer`. `plaintext` has at most kMaxPlaintextBytes.
  Result<std::string_view> encrypt_record(std::string_view plaintext,
                                          std::span<char, kMaxRecordBytes> buffer);
  // Decrypts the next `record` in place. Fails unless it is authentic application data.
  Result<std::string_view> decrypt_record(std::span<char> record);

 private:
  using Nonce = std::array<unsigned char, 12>;
  enum class Direction : uint8_t { kDecrypt = 0, kEncrypt = 1 };  // As in EVP_CipherInit_ex2.

  RecordCipher() = default;
  Nonce take_nonce();
  bool transform_record(std::span<char> record, Direction direction);

  std::array<unsigned char, 16> key_{};
  Nonce initialization_vector_{};
  uint64_t sequence_number_ = 0;
};

}  // namespace tgfs
