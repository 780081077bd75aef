// Checked options that several subcommands have.
#pragma once

#include "base/common/time.h"
#include "tgfs/command/command.h"

namespace tgfs {

// Adds an option that takes `500ms`, `2s` and so on.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

// Adds an option that refuses an empty value, such as that of an unset shell variable.
CLI::Option* add_text_option(CLI::App& command, const std::string& name, const std::string& type_name,
                             std::string& value, const std::string& description);

// Adds `--timeout`, whose checked text becomes the `timeout` option of a selector.
CLI::Option* add_timeout_option(CLI::App& command, std::string& timeout);

// Escapes the characters of a set on the command line that would end a selector's set in a path.
std::string escape_selector_set(const std::string& set);

}  // namespace tgfs
