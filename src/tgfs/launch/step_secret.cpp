#include "tgfs/launch/step_secret.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/common/lines.h"
#include "runtime/transport/tls_context.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

constexpr const char* kSecretVariable = "TGFS_STEP_SECRET";
constexpr std::string_view kHmacPrefix = "tgfs-hmac ";

std::optional<SessionKey> compute_hmac(const SessionKey& secret, std::string_view text) {
  initialize_openssl();
  SessionKey hmac{};
  const auto* bytes = reinterpret_cast<const unsigned char*>(text.data());
  if (HMAC(EVP_sha256(), secret.data(), sizeof secret, bytes, text.size(), hmac.data(), nullptr) == nullptr)
    return std::nullopt;
  return hmac;
}

}  // namespace

Result<SessionKey> export_step_secret(TimePoint deadline, bool should_use_munge) {
  Result<SessionKey> secret = generate_key();
  if (!secret) return secret;
  const auto munge = Subprocess::start(
      {.arguments = {"/bin/sh", "-c", fmt::format("head -n 1 | munge --restrict-uid={}", geteuid())}});
  if (!munge) return forward_error(munge);
  (*munge)->send_input(format_key(*secret));
  std::string value(trim_text(format_key(*secret)));
  const Status status = (*munge)->read_lines_until(deadline, [&](const std::string& line) {
    if (should_use_munge && line.starts_with("MUNGE:")) value = line;
    return false;
  });
  if (!status) return forward_error(status);
  if (setenv(kSecretVariable, value.c_str(), 1) != 0) return make_system_error(kSecretVariable);
  return secret;
}

bool has_other_authentication(TimePoint deadline) {
  const auto process = Subprocess::start({.arguments = {"scontrol", "show", "config"}});
  if (!process) return false;
  bool has_other_type = false;
  std::ignore = (*process)->read_lines_until(deadline, [&](const std::string& line) {
    if (line.starts_with("AuthType ")) has_other_type = line.find("munge") == std::string::npos;
    return false;
  });
  return has_other_type;
}

Result<std::optional<SessionKey>> take_step_secret() {
  const char* value = std::getenv(kSecretVariable);
  if (value == nullptr) return std::nullopt;
  const Result<SessionKey> secret = parse_key(value);
  unsetenv(kSecretVariable);
  if (!secret) return make_error(EACCES, "{} {}; use --launcher ssh", kDecodeErrorPrefix, kSecretVariable);
  return *secret;
}

std::string sign_line(const SessionKey& secret, std::string_view line) {
  const SessionKey hmac = compute_hmac(secret, trim_text(line)).value_or(SessionKey{});
  return fmt::format("{}{} {}", kHmacPrefix, trim_text(format_key(hmac)), line);
}

std::string verify_line(const SessionKey& secret, std::string_view signed_line) {
  // A wrapper of the program can write in front of the line.
  const size_t start = signed_line.find(kHmacPrefix);
  if (start == std::string_view::npos) return "";
  signed_line.remove_prefix(start + kHmacPrefix.size());
  const size_t separator = signed_line.find(' ');
  const std::string_view line = signed_line.substr(separator + 1);
  const Result<SessionKey> actual = parse_key(signed_line.substr(0, separator));
  const std::optional<SessionKey> expected = compute_hmac(secret, line);
  if (!actual || !expected || CRYPTO_memcmp(actual->data(), expected->data(), actual->size()) != 0) return "";
  return std::string(line);
}

}  // namespace tgfs
