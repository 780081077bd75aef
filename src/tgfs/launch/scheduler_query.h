// Runs the client program of a scheduler, and reads its output.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/common/error.h"
#include "base/common/time.h"

namespace tgfs {

// Runs the shell command line `command` with `arguments`. Returns the lines of both output streams.
Result<std::vector<std::string>> run_query(const std::string& command, std::vector<std::string> arguments,
                                           Duration timeout);

// Parses the object that `lines` have between messages. Returns null if there is none.
nlohmann::json parse_json_output(const std::vector<std::string>& lines);
// Each takes a JSON pointer. They return null, or an empty string, if `document` has no such value.
nlohmann::json find_json_value(const nlohmann::json& document, const std::string& pointer);
std::string find_json_text(const nlohmann::json& document, const std::string& pointer);

}  // namespace tgfs
