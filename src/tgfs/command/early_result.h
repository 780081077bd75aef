// Shows a partial result on a terminal as soon as only stragglers remain, and then the final one.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "tgfs/command/command.h"

namespace tgfs {

inline constexpr std::string_view kSkipStragglersOption = ":stragglers=skip";
// The error of the nodes that this option has skipped.
inline constexpr std::string_view kStragglerErrorName = "EINPROGRESS";

class EarlyResult {
 public:
  using Reader = std::function<Result<ExitStatus>(EarlyResult&)>;

  // Calls `read_and_print` once, and again if that call has skipped stragglers. It skips none unless
  // `is_allowed` is set and standard output is a terminal.
  static Result<ExitStatus> run_reader(bool is_allowed, const Reader& read_and_print);

  // Whether the current call passes kSkipStragglersOption.
  bool skips_stragglers() const { return skips_stragglers_; }
  // Precedes the output of a result. `coverage` identifies its members. Returns false if the terminal shows a
  // result of the same members already.
  bool begin_output(std::string coverage, bool has_stragglers);

 private:
  bool skips_stragglers_ = false;
  std::optional<std::string> early_coverage_;
};

}  // namespace tgfs
