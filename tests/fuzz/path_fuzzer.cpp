#include "base/selectors/path.h"
#include "fuzz_target.h"

void tgfs::run_fuzz_input(std::string_view input) {
  const auto path = parse_path(input);
  if (!path) return require_property(!path.error().message.empty(), "an error names its cause");
  const std::string text = format_components(*path);
  const Path reparsed = parse_path(text).value();
  require_property(
      format_components(reparsed) == text && reparsed.get_selector_count() == path->get_selector_count(),
      "components round-trip");
  require_property(path->options.timeout >= kMinTimeout && path->options.timeout <= kMaxTimeout,
                   "the timeout is within its limits");
}
