#include "runtime/transport/background_sender.h"

namespace tgfs {
namespace {

// A little more than 1 MiB.
constexpr int kMaxBurstsPerTurn = 17;

}  // namespace

void BackgroundSender::add_link(const std::shared_ptr<Link>& link) {
  if (has_link(*link)) return;
  if (links_.empty()) timer_->set_expiry(pause_end_);
  links_.emplace_back(link->get_id(), link);
}

bool BackgroundSender::has_link(const Link& link) const {
  return std::ranges::any_of(links_, [&link](const auto& entry) { return entry.first == link.get_id(); });
}

// A link whose socket is full leaves the list until it is writable, so a slow peer delays no other.
void BackgroundSender::send_burst() {
  if (Clock::now() >= pause_end_) {
    const std::shared_ptr<Link> link = links_.front().second.lock();
    if (!link || !link->send_background_burst()) {
      links_.pop_front();
      burst_count_ = 0;
    } else if (++burst_count_ == kMaxBurstsPerTurn) {
      links_.splice(links_.end(), links_, links_.begin());
      burst_count_ = 0;
    }
  }
  if (!links_.empty()) timer_->set_expiry(pause_end_);
}

}  // namespace tgfs
