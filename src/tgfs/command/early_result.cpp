#include "tgfs/command/early_result.h"

#include <unistd.h>

#include <utility>

namespace tgfs {

Result<ExitStatus> EarlyResult::run_reader(bool is_allowed, const Reader& read_and_print) {
  EarlyResult state;
  state.skips_stragglers_ = is_allowed && isatty(STDOUT_FILENO) != 0;
  Result<ExitStatus> status = read_and_print(state);
  // A straggler may have the only match, or complete the quorum.
  const bool is_final =
      status ? !state.early_coverage_ : status.error().code != EHOSTUNREACH && status.error().code != ENOENT;
  if (!std::exchange(state.skips_stragglers_, false) || is_final) return status;
  if (state.early_coverage_) print_diagnostic("this result is early; waiting for the remaining nodes");
  return read_and_print(state);
}

bool EarlyResult::begin_output(std::string coverage, bool has_stragglers) {
  if (early_coverage_) {
    const bool is_new = coverage != *early_coverage_;
    print_diagnostic(is_new ? "the final result:"
                            : "no further node has responded; the result above is final");
    return is_new;
  }
  if (skips_stragglers_ && has_stragglers) early_coverage_ = std::move(coverage);
  return true;
}

}  // namespace tgfs
