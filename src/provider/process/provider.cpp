#include "provider/process/provider.h"

#include "provider/entry/basic_entries.h"
#include "provider/process/process_index.h"

namespace tgfs {
namespace {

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
    threads_.submit_job([state = state_] { std::ignore = state->scanner.scan_processes(); });
  }

  void resume_stopped_processes() override { state_->controller.resume_stopped_processes(); }
  void leave_processes_stopped() override { state_->controller.leave_processes_stopped(); }
  void attach_stop_record(std::string_view server_id) override {
    state_->controller.attach_stop_record(process::StopRecord(server_id));
  }

 private:
  std::shared_ptr<process::ProviderState> state_;
  ThreadPool threads_{{.idle_timeout = {}}};
};

}  // namespace

std::unique_ptr<RealProcessProvider> create_real_process_provider(std::string node_name,
                                                                  std::string slurm_job) {
  return std::make_unique<ProcfsProvider>(std::move(node_name), std::move(slurm_job));
}

}  // namespace tgfs
