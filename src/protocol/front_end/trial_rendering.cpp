#include "protocol/front_end/trial_rendering.h"

namespace tgfs {

void TrialRendering::start_trial() {
  const TimePoint start_time = coordinator_.get_time();
  // A longer trial would take the time that the real rendering needs.
  const Coordinator::TimerId timer =
      coordinator_.start_timer(start_time + (parameters_.deadline - start_time) / 3,
                               [self = shared_from_this()] { self->cancel_trial(); });
  const auto render = [this, self = shared_from_this()]() -> Status {
    parameters_.collector->run_trial_rendering(parameters_.format, memory_, is_canceled_);
    memory_.force_size(0);
    return {};
  };
  jobs_.run_job<void>(
      parameters_.filter_name, parameters_.deadline, render,
      [this, self = shared_from_this(), start_time, timer](const Status& /*status*/) {
        coordinator_.cancel_timer(timer);
        parameters_.collector.reset();
        std::exchange(parameters_.on_done, nullptr)(
            is_canceled_ ? std::nullopt : std::optional(coordinator_.get_time() - start_time));
      });
}

// After a stuck member, the last response arrives at the nodes' deadline. The time until the front end's own
// deadline then allows for a rendering that is half as slow again as its trial.
Deadlines reserve_render_time(Deadlines deadlines, Duration render_time, TimePoint render_deadline) {
  const Duration margin = deadlines.end - deadlines.node;
  deadlines.node =
      std::min(deadlines.node, render_deadline - render_time - std::max(margin, render_time / 2));
  deadlines.end = deadlines.node + margin;
  return deadlines;
}

}  // namespace tgfs
