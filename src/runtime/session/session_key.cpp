#include "runtime/session/session_key.h"

#include <sys/random.h>
#include <sys/stat.h>

#include <charconv>
#include <cstring>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

constexpr size_t kMaxKeyTextBytes = 1024;

Result<SessionKey> parse_key_from(std::string_view source, std::string_view text) {
  auto key = parse_key(text);
  if (!key) return make_error(EINVAL, "{}: {}", source, key.error().message);
  return key;
}

}  // namespace

Result<SessionKey> generate_key() {
  SessionKey key{};
  if (getentropy(key.data(), key.size()) != 0) return make_system_error("cannot generate a session key");
  return key;
}

std::string format_key(const SessionKey& key) { return fmt::format("{:02x}\n", fmt::join(key, "")); }

Result<SessionKey> parse_key(std::string_view text) {
  const std::string_view digits = trim_text(text);
  SessionKey key{};
  bool is_valid = digits.size() == 2 * key.size();
  for (size_t index = 0; is_valid && index < key.size(); ++index) {
    const char* first = &digits[2 * index];
    is_valid = std::from_chars(first, first + 2, key[index], 16).ptr == first + 2;
  }
  if (!is_valid) return make_error(EINVAL, "a session key must be {} hexadecimal digits", 2 * key.size());
  return key;
}

Result<SessionKey> load_key(const std::string& path) {
  const std::string source = "key file " + path;
  // The file that was checked is the one that is read, and another user's FIFO does not block.
  const FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return make_system_error("cannot read " + source);
  if (S_ISDIR(status.st_mode)) return make_error(EISDIR, "{} is a directory", source);
  if (const Status checked = check_private_status(status, S_IRWXG | S_IRWXO, source); !checked)
    return forward_error(checked);
  if (std::cmp_greater(status.st_size, kMaxKeyTextBytes)) {
    return make_error(EFBIG, "{} has {} bytes, more than {}", source, status.st_size, kMaxKeyTextBytes);
  }
  const auto text = read_file(get_descriptor_path(file));
  if (!text)
    return make_error(text.error().code, "cannot read {}: {}", source, std::strerror(text.error().code));
  return parse_key_from(source, *text);
}

Result<SessionKey> load_or_create_key(const std::string& path) {
  if (access(path.c_str(), F_OK) != 0) {
    const auto key = generate_key();
    if (!key) return forward_error(key);
    const Status status = write_private_file(path, format_key(*key), IfExists::kKeep);
    if (!status) return forward_error(status);
  }
  return load_key(path);
}

Result<SessionKey> read_key_line(int descriptor) {
  std::string line;
  char character = 0;
  while (line.size() < kMaxKeyTextBytes && read(descriptor, &character, 1) == 1 && character != '\n') {
    line += character;
  }
  return parse_key_from("the key's input line", line);
}

}  // namespace tgfs
