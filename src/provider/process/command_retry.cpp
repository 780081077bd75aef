#include "provider/process/command_retry.h"

#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// Each running command has up to three descriptors of its own.
constexpr int kMaxConcurrentRetryCount = 16;
// The other commands may be blocked.
constexpr Duration kRetryTimeout = std::chrono::seconds(2);

}  // namespace

void close_cached_files(ModuleCache& modules) {
  modules.remove_all_targets();
  PolledFile::close_all_files();
}

Status CommandRetrier::run_command(ModuleCache& modules, bool awaits_reads,
                                   absl::FunctionRef<Status()> command) {
  ++started_count_;
  Status status = command();
  ++finished_count_;
  const auto is_decided = [&] { return status || status.error().code != EMFILE; };
  const auto repeat_command = [&] {
    close_cached_files(modules);
    status = command();
  };
  // A failure is final unless a first attempt ran meanwhile, because their number has no limit.
  const auto try_command = [&] {
    const uint64_t finished_count = finished_count_;
    const bool is_admitted = ++running_retry_count_ <= kMaxConcurrentRetryCount;
    if (is_admitted) repeat_command();
    --running_retry_count_;
    return is_admitted && (is_decided() || (!awaits_reads && started_count_ == finished_count));
  };
  if (!is_decided() && !wait_until(kRetryTimeout, try_command)) repeat_command();
  return status;
}

}  // namespace tgfs::process
