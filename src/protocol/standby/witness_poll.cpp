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

void WitnessPoll::set_witnesses(const std::vector<std::string>& addresses,
                                const std::vector<std::string>& reserve_addresses) {
  end_poll();
  witnesses_.clear();
  for (const std::string& address : addresses) witnesses_.push_back({address});
  for (const std::string& address : reserve_addresses) witnesses_.push_back({address, /*is_reserve=*/true});
}

void WitnessPoll::send_queries() {
  const TimePoint now = environment_.get_time();
  start_time_ = start_time_.value_or(now);
  const bool needs_reserve =
      now >= *start_time_ + kReportLifetime && count_votes(/*is_reserve=*/false).report_count == 0;
  for (Witness& witness : witnesses_) {
    if (witness.is_reserve && !needs_reserve) continue;
    const bool is_stalled = witness.link == kNoLink || environment_.is_host_silent(witness.link);
    if (!witness.connect_time || (is_stalled && now >= *witness.connect_time + kReconnectInterval)) {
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
    witness.connect_time = witness.report_time = std::nullopt;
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

WitnessPoll::Votes WitnessPoll::count_votes(bool is_reserve) const {
  Votes votes;
  for (const Witness& witness : witnesses_) {
    if (witness.is_reserve != is_reserve) continue;
    ++votes.witness_count;
    if (!witness.report_time || environment_.get_time() > *witness.report_time + kReportLifetime) continue;
    ++votes.report_count;
    votes.loss_count += witness.has_lost_contact ? 1 : 0;
  }
  return votes;
}

bool WitnessPoll::is_loss_confirmed() const {
  Votes votes = count_votes(/*is_reserve=*/false);
  if (2 * votes.loss_count > votes.witness_count) return true;
  if (votes.report_count == 0) votes = count_votes(/*is_reserve=*/true);
  return votes.loss_count > 0 && votes.loss_count == votes.report_count && start_time_ &&
         environment_.get_time() >= *start_time_ + kMajorityTimeout;
}

}  // namespace tgfs
