// Checked options that several subcommands have.
#pragma once

#include "command/command.h"
#include "common/time.h"

namespace tgfs {

// Adds an option that takes `500ms`, `2s` and so on.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

// Adds an option that refuses an empty value, such as that of an unset shell variable.
CLI::Option* add_text_option(CLI::App& command, const std::string& name, const std::string& type_name,
                             std::string& value, const std::string& description);

}  // namespace tgfs
