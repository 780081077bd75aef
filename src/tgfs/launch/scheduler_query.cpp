#include "tgfs/launch/scheduler_query.h"

#include "tgfs/launch/subprocess.h"

namespace tgfs {

Result<std::vector<std::string>> run_query(const std::string& command, std::vector<std::string> arguments,
                                           Duration timeout) {
  const auto process = Subprocess::start({.arguments = build_shell_arguments(command, std::move(arguments))});
  if (!process) return forward_error(process);
  std::vector<std::string> lines;
  const Status status = (*process)->read_lines_until(Clock::now() + timeout, [&](const std::string& line) {
    lines.push_back(line);
    return false;
  });
  if (!status) return forward_error(status);
  if ((*process)->is_finished()) return lines;
  return make_error(ETIMEDOUT, "`{}` did not respond within {}", command, format_duration(timeout));
}

nlohmann::json parse_json_output(const std::vector<std::string>& lines) {
  const auto begin =
      std::ranges::find_if(lines, [](const std::string& line) { return line.starts_with('{'); });
  const auto end = std::find_if(lines.rbegin(), std::make_reverse_iterator(begin),
                                [](const std::string& line) { return line.ends_with('}'); });
  nlohmann::json document = nlohmann::json::parse(fmt::format("{}", fmt::join(begin, end.base(), "\n")),
                                                  nullptr, /*allow_exceptions=*/false);
  return document.is_discarded() ? nullptr : std::move(document);
}

nlohmann::json find_json_value(const nlohmann::json& document, const std::string& pointer) {
  const nlohmann::json::json_pointer path(pointer);
  return document.contains(path) ? document.at(path) : nullptr;
}

std::string find_json_text(const nlohmann::json& document, const std::string& pointer) {
  const nlohmann::json value = find_json_value(document, pointer);
  return value.is_string() ? value.get<std::string>() : "";
}

}  // namespace tgfs
