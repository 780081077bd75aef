#include "tgfs/stacks/job_observer.h"

#include <re2/re2.h>

#include <thread>

#include "base/common/parsing.h"
#include "base/evidence/calls.h"
#include "base/sets/abbreviation.h"
#include "base/sets/name_set.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/nccl_ranks.h"
#include "tgfs/stacks/recording.h"

namespace tgfs::stacks {

constexpr size_t kMinExtensionSampleCount = 10;

namespace {

RangeSet list_unseen_members(const tools::GroupReport& report) {
  RankNames names;
  RangeSet ranks = names.parse_set(report.document.value("missing_members", ""));
  for (const nlohmann::json& error : report.document.at("errors"))
    ranks -= names.parse_set(error.value("members", ""));
  return ranks;
}

std::vector<std::string> list_exited_sets(const tools::GroupReport& report) {
  std::vector<std::string> sets;
  for (const nlohmann::json& error : report.document.at("errors")) {
    if (error.at("error") == "ESRCH") sets.push_back(error.value("members", ""));
  }
  return sets;
}

// Whether a rank is in a communication call, and its library is Open MPI or unknown.
bool may_wait_in_open_mpi(const diagnosis::Observation& observation) {
  const bool has_call = std::ranges::any_of(observation.classes, [](const auto& rank_class) {
    return std::ranges::any_of(rank_class.evidence.threads, [](const evidence::Thread& thread) {
      return evidence::find_waiting_call(thread.frames, thread.program_frame_count).has_value();
    });
  });
  if (!has_call) return false;
  const auto classes = observation.read_communications();
  return classes.empty() || std::ranges::any_of(classes, [](const diagnosis::CommunicationClass& rank_class) {
           const std::string& library = rank_class.communication.library;
           return library.empty() || library.starts_with("Open MPI");
         });
}

bool may_have_related_job(client::Session& session, const std::string& job,
                          const diagnosis::Observation& observation) {
  const auto listing = session.list_directory("jobs");
  if (!listing) return true;
  const bool has_related_name = std::ranges::any_of(listing->entries, [&](const DirectoryEntry& entry) {
    return entry.name != job && get_job_family(entry.name) == get_job_family(job);
  });
  // Other launchers than Open MPI's give consecutive numbers to unrelated jobs.
  return has_related_name && (!parse_unsigned<uint32_t>(job) || may_wait_in_open_mpi(observation));
}

}  // namespace

std::string get_job_family(const std::string& job) {
  // Open MPI 4 numbers the groups in the low 16 bits of the name.
  if (const auto number = parse_unsigned<uint32_t>(job); number && *number > UINT16_MAX)
    return fmt::format("/{}", *number >> 16);
  static const re2::LazyRE2 pattern{R"((mpich-.*-\d+|impi-\w+)\.\d+|(\w*(?:prte|mpirun|mpiexec).*)_\d+)"};
  std::string hydra_family;
  std::string prrte_family;
  return RE2::FullMatch(job, *pattern, &hydra_family, &prrte_family) ? hydra_family + prrte_family : job;
}

Result<JobObserver> JobObserver::open(client::Session& session, const Options& options) {
  if (const Status status = check_member_names(session, options); !status) return forward_error(status);
  return session.open_file(options.format_selection(options.ranks) + ":format=json/evidence")
      .map([&](client::File&& file) { return JobObserver(session, options, std::move(file)); });
}

Status JobObserver::take_sample() {
  last_sample_time_ = Clock::now();
  if (++sample_count_ == 1) first_sample_time_ = last_sample_time_;
  last_result_.long_sets.clear();  // The read can then reuse their memory.
  return tools::read_report(file_).map([&](tools::GroupReport&& result) {
    last_result_ = std::move(result);
    if (sample_count_ == 1) first_exited_sets_ = list_exited_sets(last_result_);
  });
}

bool JobObserver::has_live_rank() const {
  return !last_result_.get_members("ok").empty() ||
         std::ranges::any_of(last_result_.problems, [](const tools::Problem& problem) {
           return problem.error_name != "ESRCH" && problem.error_name != "ENOENT";
         });
}

bool JobObserver::is_stale() const {
  return !has_response() && has_live_rank() &&
         std::ranges::all_of(last_result_.problems, [](const tools::Problem& problem) {
           return problem.error_name == "ESRCH" || problem.error_name == "ESTALE";
         });
}

bool JobObserver::has_late_rank() const {
  return !last_result_.get_members("timed_out").empty() || !last_result_.get_members("unknown").empty();
}

RangeSet JobObserver::list_unseen_ranks() const { return list_unseen_members(last_result_); }

Result<client::File> open_rank_list(client::Session& session, const Options& options) {
  return session.open_file(options.format_selection(options.ranks) +
                           ":filter=grep:pattern=^job%3A:format=json/status");
}

bool JobObserver::confirm_exits(const RangeSet& exited_ranks) {
  RankNames names;
  RangeSet absent_ranks = names.parse_set(last_result_.document.value("missing_members", "")) | exited_ranks;
  for (const nlohmann::json& error : last_result_.document.at("errors")) {
    if (error.at("error") == "ESTALE") absent_ranks |= names.parse_set(error.value("members", ""));
  }
  if (absent_ranks.empty() && last_result_.document.value("missing_nodes", "").empty()) return true;
  auto file = open_rank_list(*session_, options_);
  const auto report = file.and_then(tools::read_report);
  if (!report) return false;
  const RangeSet present_ranks = names.parse_set(report->get_members("ok"));
  is_outdated_ |= !(present_ranks & absent_ranks).empty() || present_ranks.size() > get_member_count();
  return (list_exited_members(*report, names) | list_unseen_members(*report)).includes(exited_ranks);
}

RangeSet list_exited_members(const tools::GroupReport& report, RankNames& rank_names) {
  RangeSet ranks;
  for (const std::string& members : list_exited_sets(report)) ranks |= rank_names.parse_set(members);
  return ranks;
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
  observation.exited_ranks = exited_ranks_ | list_exited_members(last_result_, rank_names);
  observation.unanswered_ranks -= observation.exited_ranks;
  observation.newly_exited_ranks = observation.exited_ranks - exited_ranks_;
  for (const std::string& members : first_exited_sets_)
    observation.newly_exited_ranks -= rank_names.parse_set(members);
  return observation;
}

std::vector<diagnosis::CommunicationClass> JobObserver::read_communications(RankNames& rank_names) {
  auto file = session_->open_file(options_.format_selection(options_.ranks) + ":format=json/communication",
                                  O_RDONLY | TGFS_O_READ_AT_OPEN);
  const auto report = file.and_then(tools::read_report);
  std::vector<diagnosis::CommunicationClass> classes;
  if (!report) return classes;
  for (const tools::ContentClass& content_class : report->get_classes()) {
    if (auto communication = evidence::parse_communication(content_class.content))
      classes.push_back({rank_names.parse_set(content_class.members), std::move(*communication)});
  }
  const auto nccl_class = std::ranges::find_if(classes, [](const diagnosis::CommunicationClass& rank_class) {
    return rank_class.communication.gpu_library.ends_with("CCL");
  });
  uses_nccl_ = nccl_class != classes.end();
  if (uses_nccl_ && options_.reads_nccl_status) {
    if (!nccl_report_) nccl_report_ = read_nccl_report(*session_, options_);
    nccl_class->communication.nccl = *nccl_report_;
  }
  return classes;
}

JobDiagnosis JobObserver::diagnose(RankNames& rank_names) {
  diagnosis::Observation observation = parse_observation(rank_names);
  if (!options_.group) observation.is_whole_job &= confirm_exits(observation.exited_ranks) && !is_outdated_;
  observation.read_communications = [&] { return read_communications(rank_names); };
  if (!options_.group)
    observation.has_related_job = [&] { return may_have_related_job(*session_, options_.job, observation); };
  if (!options_.evidence_path.empty()) {
    observation.read_communications = [classes = read_communications(rank_names)] { return classes; };
    recording_ = format_recording(observation);
  }
  const auto format_set = [&](const RangeSet& ranks) {
    return abbreviate_counted_ranks(rank_names.format_set(select_abbreviated_ranges(ranks)), ranks.size());
  };
  const bool awaits_only_signals = std::ranges::all_of(observation.classes, [](const auto& rank_class) {
    return rank_class.evidence.threads.front().wait.kind == evidence::WaitKind::kSignal;
  });
  JobDiagnosis result{diagnosis::diagnose_job(observation, format_set), observation.sample_count,
                      observation.duration, awaits_only_signals};
  result.uses_gpus = std::ranges::any_of(observation.classes, [](const auto& rank_class) {
    return rank_class.evidence.threads.front().hidden_waker == evidence::HiddenWaker::kDevice;
  });
  if (result.verdict != diagnosis::Verdict::kStalled) {
    nccl_report_.reset();
  } else if (uses_nccl_ && !options_.reads_nccl_status && result.suspect_ranks.empty()) {
    result.summary +=
        " `tgfs diagnose --nccl-status` asks NCCL which rank lags, but can crash a job that is creating a "
        "communicator.";
  }
  return result;
}

Result<JobDiagnosis> finish_diagnosis(JobObserver& observer, const Options& options, RankNames& rank_names) {
  const TimePoint deadline = Clock::now() + options.max_extension;
  for (size_t count = 0;; ++count) {
    JobDiagnosis diagnosis = observer.diagnose(rank_names);
    const bool is_undetermined = diagnosis.verdict == diagnosis::Verdict::kUndetermined;
    const bool can_be_decided = diagnosis.decision_delay ? *diagnosis.decision_delay <= options.max_extension
                                                         : is_undetermined && diagnosis.suspects.empty() &&
                                                               diagnosis.sample_count < options.sample_count;
    const bool has_time =
        Clock::now() + options.interval <= deadline || (is_undetermined && count < kMinExtensionSampleCount);
    if (!can_be_decided || !has_time) return diagnosis;
    std::this_thread::sleep_for(options.interval);
    if (const Status status = observer.take_sample(); !status) return forward_error(status);
  }
}

}  // namespace tgfs::stacks
