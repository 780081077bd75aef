// Escaping of users' text for JSON and terminals.
#pragma once

#include <string>
#include <string_view>

namespace tgfs {

bool is_valid_utf8(std::string_view text);

// Returns `text` as a JSON string with its quotes. Invalid UTF-8 becomes U+FFFD.
std::string quote_json(std::string_view text);
// Appends that string without its quotes.
void append_json_text(std::string& output, std::string_view text);

// Escapes DEL and the C1 control characters, which JSON permits in strings, in the valid JSON `document`.
std::string escape_json_controls(const std::string& document);

// Returns `text` on one line: control characters, newlines included, and invalid UTF-8 become `\xNN`.
std::string escape_control_characters(std::string_view text);
void append_escaped_text(std::string& output, std::string_view text);

}  // namespace tgfs
