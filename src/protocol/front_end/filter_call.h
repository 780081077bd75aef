// A call of a filter on a worker thread that a client waits for.
#pragma once

#include "protocol/front_end/group_service.h"
#include "protocol/overlay/coordinator.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// As FilterJobs::run_job, but also a job that is still running gives ETIMEDOUT at `deadline`.
template <typename Value>
void run_filter_call(Coordinator& coordinator, FilterJobs& jobs, const std::string& filter_name,
                     TimePoint deadline, std::function<Result<Value>()> work, Callback<Value> on_done) {
  const auto pending = std::make_shared<Callback<Value>>(std::move(on_done));
  const Coordinator::TimerId timer = coordinator.start_timer(deadline, [pending, filter_name] {
    std::exchange(*pending,
                  nullptr)(make_error(ETIMEDOUT, "filter={} did not finish within the timeout", filter_name));
  });
  jobs.run_job<Value>(filter_name, deadline, std::move(work),
                      [&coordinator, pending, timer](Result<Value> result) {
                        coordinator.cancel_timer(timer);
                        if (*pending) std::exchange(*pending, nullptr)(std::move(result));
                      });
}

}  // namespace tgfs
