#include "protocol/node_server/node_survey.h"

#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr Duration kMaxSurveyTime = std::chrono::milliseconds(100);

// A call returns some bytes only for a stopped process.
class StateCalls final : public CallBatch {
 public:
  explicit StateCalls(std::vector<EntryPointer> files) : files_(std::move(files)) {}

  size_t get_count() const override { return files_.size(); }
  uint64_t get_ordering_key(size_t index) const override { return files_[index]->get_call_key({}); }
  Result<Bytes> run_call(size_t index, Blocking blocking) override {
    return files_[index]->read({}, blocking).map([](const Bytes& status) {
      constexpr std::string_view kStoppedLine = "\nstate: stopped\n";
      return status.view.find(kStoppedLine) == std::string_view::npos ? Bytes{} : Bytes{kStoppedLine};
    });
  }

 private:
  std::vector<EntryPointer> files_;
};

}  // namespace

Result<std::vector<std::string>> list_job_names(Entry& root, SurveyKind kind, Blocking blocking) {
  std::vector<std::string> names;
  if (kind == SurveyKind::kNone || kind == SurveyKind::kStates) return names;
  const auto directory = root.find_child(kJobsDirectory, blocking);
  if (!directory) return forward_error(directory);
  auto jobs = (*directory)->list_children(blocking);
  if (!jobs) return forward_error(jobs);
  for (DirectoryEntry& job : *jobs) names.push_back(std::move(job.name));
  return names;
}

void find_stopped_members(CallScheduler& scheduler, std::vector<EntryPointer> status_files, TimePoint now,
                          TimePoint deadline, std::function<void(std::optional<RangeSet>)> on_done) {
  scheduler.run_batch(std::make_shared<StateCalls>(std::move(status_files)),
                      now + std::min(kMaxSurveyTime, (deadline - now) / 4),
                      [on_done = std::move(on_done)](const CallScheduler::Results& states) {
                        RangeSet indexes;
                        for (size_t index = 0; index < states.size(); ++index) {
                          if (!states[index] && states[index].error().code != ESRCH)
                            return on_done(std::nullopt);
                          if (states[index] && !states[index]->view.empty()) indexes.insert(index);
                        }
                        on_done(std::move(indexes));
                      });
}

}  // namespace tgfs
