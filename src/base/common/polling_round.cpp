#include "base/common/polling_round.h"

#include "base/common/event_count.h"

namespace tgfs {
namespace {

constinit EventCount round_events;

}  // namespace

PollingRound::PollingRound() : generation_(round_events.get_count()) {}

void PollingRound::wait_until(TimePoint end_time) const {
  round_events.wait_for_event(generation_, end_time);
}

void end_polling_rounds() { round_events.add_event(); }

}  // namespace tgfs
