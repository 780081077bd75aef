#include "tgfsd/session_record.h"

#include <filesystem>
#include <future>

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"
#include "runtime/session/private_file.h"

namespace tgfs {
namespace {

constexpr Duration kMinWriteInterval = std::chrono::milliseconds(100);
constexpr Duration kRenewalInterval = std::chrono::seconds(30);
// Covers the renewal, and the time that each level of the tree takes to notice its loss.
constexpr Duration kExpiryMargin = std::chrono::minutes(2);
constexpr Duration kRemovalTimeout = std::chrono::seconds(1);

}  // namespace

SessionRecord::SessionRecord(EventLoop& loop, const std::string& key_file, const std::string& address,
                             Duration orphan_timeout)
    : path_(std::filesystem::path(key_file).replace_filename(
          fmt::format(".{}.session-{}", std::filesystem::path(key_file).filename().string(), address))),
      orphan_timeout_(orphan_timeout),
      write_timer_(loop.create_timer([this] { write_file(); })) {}

PlanSummary SessionRecord::load_summary() const {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path_, error);
  if (error || std::chrono::file_clock::now() - write_time > orphan_timeout_ + kExpiryMargin) return {};
  return read_file(path_).and_then(decode_value<PlanSummary>).value_or(PlanSummary{});
}

void SessionRecord::save_summary(const PlanSummary& summary) {
  if (std::exchange(summary_, summary).roster != summary.roster && summary.roster.node_count > 0)
    write_timer_->set_expiry(write_time_ + kMinWriteInterval);
}

void SessionRecord::write_file() {
  write_time_ = Clock::now();
  write_timer_->set_expiry(write_time_ + kRenewalInterval);
  writer_.submit_job([path = path_, bytes = encode_value(summary_)] {
    if (const Status status = write_private_file(path, bytes, IfExists::kReplace); !status)
      log_event("cannot record the session beside its key: {}", status.error().message);
  });
}

void SessionRecord::remove_file() {
  const auto removal = std::make_shared<std::packaged_task<void()>>([path = path_] { unlink(path.c_str()); });
  const std::future<void> completion = removal->get_future();
  writer_.submit_job([removal] { (*removal)(); });
  completion.wait_for(kRemovalTimeout);
}

}  // namespace tgfs
