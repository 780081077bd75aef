#include "provider/process/provider.h"

#include <thread>

#include "base/common/thread_pool.h"
#include "provider/entry/basic_entries.h"
#include "provider/process/capture/stack_read.h"
#include "provider/process/process_index.h"

namespace tgfs {
namespace {

constexpr Duration kExitCheckInterval = std::chrono::seconds(2);

void prepare_ranks(const std::shared_ptr<process::ProviderState>& state) {
  const auto snapshot = state->scanner.scan_processes();
  if (!snapshot) return;
  for (const auto& [pid, rank] : (*snapshot)->ranks) {
    if (rank)
      get_background_threads().submit_job([state, rank = rank] { prepare_target(*rank, state->modules); });
  }
}

// Closes the descriptors of a job that has ended, even if no request follows. Ends with the provider.
void release_exited_processes(const std::weak_ptr<process::ProviderState>& weak_state) {
  for (;;) {
    std::this_thread::sleep_for(kExitCheckInterval);
    const auto state = weak_state.lock();
    if (!state) return;
    state->modules.remove_exited_targets();
    if (state->scanner.has_exited_rank()) std::ignore = state->scanner.scan_processes();
  }
}

class ProcfsProvider : public RealProcessProvider {
 public:
  ProcfsProvider(std::string node_name, std::string slurm_job)
      : state_(std::make_shared<process::ProviderState>(std::move(node_name), std::move(slurm_job))) {}

  EntryPointer get_root() override {
    return make_fixed_directory({{"jobs", process::make_job_list_directory(state_)},
                                 {"proc", process::make_process_list_directory(state_)}});
  }

  // Later scans read only the processes that have changed.
  void prepare_first_request() override {
    get_background_threads().submit_job(process::prepare_user_mode_timers);
    get_background_threads().submit_job([state = state_] { prepare_ranks(state); });
    get_background_threads().submit_job([state = std::weak_ptr(state_)] { release_exited_processes(state); });
  }

  void resume_stopped_processes() override { state_->controller.resume_stopped_processes(); }
  void leave_processes_stopped() override { state_->controller.leave_processes_stopped(); }
  void attach_stop_record(std::string_view server_id) override {
    state_->controller.attach_stop_record(process::StopRecord(server_id));
  }

 private:
  std::shared_ptr<process::ProviderState> state_;
};

}  // namespace

std::unique_ptr<RealProcessProvider> create_real_process_provider(std::string node_name,
                                                                  std::string slurm_job) {
  return std::make_unique<ProcfsProvider>(std::move(node_name), std::move(slurm_job));
}

}  // namespace tgfs
