#include "provider/exports/exports.h"

#include <algorithm>
#include <filesystem>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr std::string_view kWritableSuffix = ":rw";
constexpr std::string_view kReadOnlySuffix = ":ro";
constexpr std::string_view kUnlinkSuffix = ":rw,unlink";

Result<Export> parse_export(std::string_view argument) {
  const bool allows_mount_unlink = argument.ends_with(kUnlinkSuffix);
  const bool is_writable = allows_mount_unlink || argument.ends_with(kWritableSuffix);
  if (is_writable || argument.ends_with(kReadOnlySuffix)) argument = argument.substr(0, argument.rfind(':'));
  const size_t separator = argument.find('=');
  if (separator == std::string_view::npos || separator + 1 == argument.size()) {
    return make_error(EINVAL, "expected NAME=DIR, or NAME=DIR:rw for a writable export");
  }
  const std::string_view name = argument.substr(0, separator);
  if (const Status status = check_entry_name(name); !status) return forward_error(status);
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(argument.substr(separator + 1), error);
  if (error) return make_error(EINVAL, "cannot get the working directory: {}", error.message());
  return Export{std::string(name), directory.string(), is_writable, allows_mount_unlink};
}

}  // namespace

Result<std::vector<Export>> parse_exports(std::span<const std::string> arguments) {
  std::vector<Export> exports;
  for (const std::string& argument : arguments) {
    Result<Export> exported = parse_export(argument);
    if (!exported) return make_error(EINVAL, "--export {:?}: {}", argument, exported.error().message);
    if (std::ranges::count(exports, exported->name, &Export::name) > 0) {
      return make_error(EINVAL, "--export {:?}: an earlier export is also named {:?}", argument,
                        exported->name);
    }
    exports.push_back(std::move(*exported));
  }
  return exports;
}

std::string format_export(const Export& exported) {
  return fmt::format("{}={}{}", exported.name, exported.directory,
                     exported.allows_mount_unlink ? kUnlinkSuffix
                     : exported.is_writable       ? kWritableSuffix
                                                  : kReadOnlySuffix);
}

}  // namespace tgfs
