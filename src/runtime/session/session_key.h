// The secret that authenticates and encrypts every link of a session.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

using SessionKey = std::array<unsigned char, 32>;

Result<SessionKey> generate_key();

// The text form is 64 hexadecimal digits and a newline. Parsing ignores a byte order mark and whitespace
// around the digits.
std::string format_key(const SessionKey& key);
Result<SessionKey> parse_key(std::string_view text);

// Returns EACCES if the file's mode gives access to the group or to others.
Result<SessionKey> load_key(const std::string& path);
// As load_key, but first creates a missing file with a new key and mode 0600.
Result<SessionKey> load_or_create_key(const std::string& path);
// Reads one line from `descriptor`, and nothing after it.
Result<SessionKey> read_key_line(int descriptor);

}  // namespace tgfs
