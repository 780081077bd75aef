#include "tgfs/command/options.h"

#include <absl/strings/str_replace.h>

#include "base/selectors/options.h"

namespace tgfs {

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  const auto store_value = [name, &value](const std::string& text) {
    const Result<Duration> duration = parse_duration(text);
    if (!duration) throw CLI::ValidationError(name, duration.error().message);
    value = *duration;
  };
  return command.add_option_function<std::string>(name, store_value, description)->type_name("TIME");
}

CLI::Option* add_text_option(CLI::App& command, const std::string& name, const std::string& type_name,
                             std::string& value, const std::string& description) {
  const auto check_value = [](const std::string& text) -> std::string {
    return text.empty() ? "the value is empty" : "";
  };
  return command.add_option(name, value, description)->type_name(type_name)->check(check_value);
}

CLI::Option* add_timeout_option(CLI::App& command, std::string& timeout) {
  const auto check_value = [](const std::string& text) -> std::string {
    const Result<Duration> duration = parse_duration(text);
    return duration ? "" : duration.error().message;
  };
  return command.add_option("--timeout", timeout, "The deadline of each operation.")
      ->type_name("TIME")
      ->capture_default_str()
      ->check(check_value);
}

std::string escape_selector_set(const std::string& set) {
  return absl::StrReplaceAll(set, {{"/", "%2F"}, {":", "%3A"}});
}

}  // namespace tgfs
