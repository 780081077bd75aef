// Measures how long a large result takes to render, while its read awaits the last members. The read can then
// wait for them exactly as long as the rendering allows. See journal/trial-rendering.md.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "filter/filter.h"
#include "protocol/front_end/read_resources.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class TrialRendering : public std::enable_shared_from_this<TrialRendering> {
 public:
  struct Parameters {
    std::string filter_name;
    Format format = Format::kText;
    std::shared_ptr<Collector> collector;  // Belongs to a worker thread until `on_done`.
    TimePoint deadline;                    // Of the real rendering.
    // Gets the duration, or nothing if the real rendering must start at once. Keeps what `collector` refers
    // to.
    std::function<void(std::optional<Duration>)> on_done;
  };

  TrialRendering(Coordinator& coordinator, ReadResources& resources, Parameters parameters)
      : coordinator_(coordinator),
        jobs_(resources.filter_jobs),
        parameters_(std::move(parameters)),
        memory_(resources.budget, MemoryUse::kRead) {}

  void start_trial();
  // Makes `on_done` run soon.
  void cancel_trial() { is_canceled_ = true; }

 private:
  Coordinator& coordinator_;
  FilterJobs& jobs_;
  Parameters parameters_;
  MemoryReservation memory_;
  std::atomic<bool> is_canceled_ = false;
};

// Returns the deadlines of a read that leave `render_time` before `render_deadline`.
Deadlines reserve_render_time(Deadlines deadlines, Duration render_time, TimePoint render_deadline);

}  // namespace tgfs
