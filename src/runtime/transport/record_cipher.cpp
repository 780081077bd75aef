#include "runtime/transport/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <memory>

namespace tgfs {
namespace {

constexpr char kApplicationData = 23;
constexpr std::array<char, 3> kTypeAndVersion = {kApplicationData, 3, 3};
constexpr size_t kTagBytes = 16;

OSSL_PARAM make_bytes_parameter(const char* name, const auto& bytes) {
  const void* data = bytes.data();
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), bytes.size());
}

// HKDF-Expand-Label with an empty context.
bool expand_label(const TrafficSecret& secret, std::string_view label, std::span<unsigned char> output) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(algorithm),
                                                                          EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      make_bytes_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_bytes_parameter(OSSL_KDF_PARAM_PREFIX, std::string_view("tls13 ")),
      make_bytes_parameter(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  return context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1;
}

// All links of a thread share one context: expanding a key costs less than loading its schedule from memory.
struct CipherContext {
  CipherContext() {
    if (native && EVP_CipherInit_ex2(native.get(), EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr) != 1)
      native.reset();
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> native{EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free};
};

}  // namespace

size_t decode_record_size(std::span<const char> header) {
  return kRecordHeaderBytes + (size_t{static_cast<uint8_t>(header[3])} << 8) +
         static_cast<uint8_t>(header[4]);
}

Result<RecordCipher> RecordCipher::create(const TrafficSecret& secret) {
  RecordCipher cipher;
  if (!expand_label(secret, "key", cipher.key_) ||
      !expand_label(secret, "iv", cipher.initialization_vector_)) {
    return make_error(EPROTO, "cannot derive the TLS traffic keys");
  }
  return cipher;
}

Result<std::string_view> RecordCipher::encrypt_record(std::string_view plaintext,
                                                      std::span<char, kMaxRecordBytes> buffer) {
  const size_t body_size = plaintext.size() + sizeof kApplicationData + kTagBytes;
  const std::span record = buffer.first(kRecordHeaderBytes + body_size);
  char* position = std::copy(kTypeAndVersion.begin(), kTypeAndVersion.end(), record.data());
  *position++ = static_cast<char>(body_size >> 8);
  *position++ = static_cast<char>(body_size);
  position = std::copy(plaintext.begin(), plaintext.end(), position);
  *position = kApplicationData;
  if (!transform_record(record, Direction::kEncrypt))
    return make_error(EPROTO, "cannot encrypt a TLS record");
  return std::string_view(record.data(), record.size());
}

Result<std::string_view> RecordCipher::decrypt_record(std::span<char> record) {
  if (record.size() <= kRecordHeaderBytes + kTagBytes || !transform_record(record, Direction::kDecrypt)) {
    return make_error(EPROTO, "a TLS record failed authentication");
  }
  const std::string_view body(&record[kRecordHeaderBytes], record.size() - kRecordHeaderBytes - kTagBytes);
  const size_t type_index = body.find_last_not_of('\0');  // Zeros after the content type are padding.
  if (type_index == std::string_view::npos || body[type_index] != kApplicationData) {
    return make_error(EPROTO, "the peer sent a TLS record that is not application data");
  }
  return body.substr(0, type_index);
}

RecordCipher::Nonce RecordCipher::take_nonce() {
  Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  return nonce;
}

// The header is the additional authenticated data.
bool RecordCipher::transform_record(std::span<char> record, Direction direction) {
  thread_local const CipherContext shared_context;
  EVP_CIPHER_CTX* context = shared_context.native.get();
  auto* header = reinterpret_cast<unsigned char*>(record.data());
  const auto body_size = static_cast<int>(record.size() - kRecordHeaderBytes - kTagBytes);
  unsigned char* body = header + kRecordHeaderBytes;
  unsigned char* tag = body + body_size;
  int size = 0;
  return context != nullptr &&
         EVP_CipherInit_ex2(context, nullptr, key_.data(), take_nonce().data(), static_cast<int>(direction),
                            nullptr) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, header, kRecordHeaderBytes) == 1 &&
         EVP_CipherUpdate(context, body, &size, body, body_size) == 1 &&
         (direction == Direction::kEncrypt ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &size) == 1 &&
         (direction == Direction::kDecrypt ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace tgfs
