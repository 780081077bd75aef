#include "protocol/standby/witness_poll.h"

#include <algorithm>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// A child of a healthy front end has a heartbeat at least every 1.25 s.
constexpr Duration kMinSilence = 1500ms;
constexpr Duration kReportLifetime = 1s;
constexpr Duration kReconnectInterval = 1s;
// The primary's rack may have had most witnesses.
constexpr Duration kMajorityTimeout = 5s;

}  // namespace

void WitnessPoll::set_witnesses(const std::vector<std::string>& addresses) {
  end_poll();
  witnesses_.clear();
  for (const std::string& address : addresses) witnesses_.push_back({address});
}

void WitnessPoll::send_queries() {
  const TimePoint now = environment_.get_time();
  const bool is_first = !start_time_;
  start_time_ = start_time_.value_or(now);
  for (Witness& witness : witnesses_) {
    const bool is_stalled = witness.link == kNoLink || environment_.is_host_silent(witness.link);
    if (is_first || (is_stalled && now >= witness.connect_time + kReconnectInterval)) {
      if (witness.link != kNoLink) environment_.close_link(witness.link);
      witness.link = environment_.open_link(witness.address);
      witness.connect_time = now;
    }
    if (witness.link != kNoLink) send_message(environment_, witness.link, ContactQuery{});
  }
}

void WitnessPoll::end_poll() {
  if (!std::exchange(start_time_, std::nullopt)) return;
  for (Witness& witness : witnesses_) {
    if (witness.link != kNoLink) environment_.close_link(std::exchange(witness.link, kNoLink));
    witness.report_time.reset();
  }
}

void WitnessPoll::handle_report(LinkId link, const ContactReport& report) {
  const auto witness = std::ranges::find(witnesses_, link, &Witness::link);
  if (witness == witnesses_.end()) return;
  witness->report_time = environment_.get_time();
  witness->has_lost_contact = report.silence >= kMinSilence;
}

void WitnessPoll::handle_link_closed(LinkId link) {
  const auto witness = std::ranges::find(witnesses_, link, &Witness::link);
  if (witness != witnesses_.end()) witness->link = kNoLink;
}

bool WitnessPoll::is_loss_confirmed() const {
  const TimePoint now = environment_.get_time();
  size_t report_count = 0;
  size_t loss_count = 0;
  for (const Witness& witness : witnesses_) {
    if (!witness.report_time || now > *witness.report_time + kReportLifetime) continue;
    ++report_count;
    loss_count += witness.has_lost_contact ? 1 : 0;
  }
  return 2 * loss_count > witnesses_.size() || (loss_count > 0 && loss_count == report_count &&
                                                now >= start_time_.value_or(now) + kMajorityTimeout);
}

}  // namespace tgfs
