#include "tgfs/stacks/job_observer.h"

#include <thread>

#include "base/sets/abbreviation.h"
#include "base/sets/name_set.h"
#include "tgfs/stacks/group_selection.h"

namespace tgfs::stacks {

constexpr size_t kMinProofSampleCount = 50;
constexpr Duration kProofInterval = std::chrono::milliseconds(300);

Result<JobObserver> JobObserver::open(client::Session& session, const Options& options) {
  if (const Status status = check_member_names(session, options); !status) return forward_error(status);
  return session.open_file(options.format_selection(options.ranks) + ":format=json/evidence")
      .map([&](client::File&& file) { return JobObserver(session, options, std::move(file)); });
}

Status JobObserver::take_sample() {
  last_sample_time_ = Clock::now();
  if (sample_count_++ == 0) first_sample_time_ = last_sample_time_;
  last_result_.long_sets.clear();  // The read can then reuse their memory.
  return tools::read_report(file_).map(
      [&](tools::GroupReport&& result) { last_result_ = std::move(result); });
}

bool JobObserver::has_live_rank() const {
  return !last_result_.get_members("ok").empty() ||
         std::ranges::any_of(last_result_.problems, [](const tools::Problem& problem) {
           return problem.error_name != "ESRCH" && problem.error_name != "ENOENT";
         });
}

diagnosis::Observation JobObserver::parse_observation(RankNames& rank_names) const {
  const nlohmann::json& document = last_result_.document;
  const bool has_all_nodes = document.value("missing_nodes", "").empty();
  diagnosis::Observation observation{.is_whole_job = options_.selects_whole_job() && has_all_nodes,
                                     .sample_count = sample_count_,
                                     .duration = last_sample_time_ - first_sample_time_};
  const std::vector<tools::SharedClass> classes = last_result_.get_shared_classes();
  std::vector<std::string_view> members;
  for (const tools::SharedClass& shared_class : classes) members.push_back(shared_class.members.view);
  for (size_t index = 0; RangeSet & ranks : rank_names.parse_sets(members)) {
    if (auto evidence = evidence::parse_evidence(classes[index++].content)) {
      observation.classes.push_back({std::move(ranks), std::move(*evidence)});
    } else {
      observation.unanswered_ranks |= ranks;
    }
  }
  for (const char* outcome : {"failed", "timed_out", "unknown", "omitted"})
    observation.unanswered_ranks |= rank_names.parse_set(last_result_.get_members(outcome));
  // A rank that no node has seen may run on a host outside the session.
  observation.unanswered_ranks |= rank_names.parse_set(document.value("missing_members", ""));
  for (const nlohmann::json& error : document.at("errors")) {
    if (error.at("error") == "ESRCH")
      observation.exited_ranks |= rank_names.parse_set(error.value("members", ""));
  }
  observation.unanswered_ranks -= observation.exited_ranks;
  return observation;
}

std::vector<diagnosis::CommunicationClass> JobObserver::read_communications(RankNames& rank_names) const {
  auto file = session_->open_file(options_.format_selection(options_.ranks) + ":format=json/communication",
                                  O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto report = file.and_then(tools::read_report);
  std::vector<diagnosis::CommunicationClass> classes;
  if (!report) return classes;
  for (const tools::ContentClass& content_class : report->get_classes()) {
    if (auto communication = evidence::parse_communication(content_class.content))
      classes.push_back({rank_names.parse_set(content_class.members), std::move(*communication)});
  }
  return classes;
}

JobDiagnosis JobObserver::diagnose(RankNames& rank_names) const {
  diagnosis::Observation observation = parse_observation(rank_names);
  observation.read_communications = [&] { return read_communications(rank_names); };
  const auto format_set = [&](const RangeSet& ranks) {
    return abbreviate_counted_ranks(rank_names.format_set(select_abbreviated_ranges(ranks)), ranks.size());
  };
  return {diagnosis::diagnose_job(observation, format_set), observation.sample_count, observation.duration};
}

Result<JobDiagnosis> finish_diagnosis(JobObserver& observer, const Options& options, RankNames& rank_names) {
  const TimePoint deadline = Clock::now() + options.max_extension;
  for (size_t count = 0;; ++count) {
    JobDiagnosis diagnosis = observer.diagnose(rank_names);
    const bool can_be_decided = diagnosis.decision_delay
                                    ? *diagnosis.decision_delay <= options.max_extension
                                    : diagnosis.verdict == diagnosis::Verdict::kUndetermined &&
                                          diagnosis.suspects.empty() &&
                                          diagnosis.sample_count < options.sample_count;
    const bool has_time = Clock::now() + options.interval <= deadline;
    if (!can_be_decided || (!has_time && count >= kMinProofSampleCount)) return diagnosis;
    std::this_thread::sleep_for(has_time ? options.interval : kProofInterval);
    if (const Status status = observer.take_sample(); !status) return forward_error(status);
  }
}

}  // namespace tgfs::stacks
