#include "tgfs/launch/slurm_job.h"

#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <set>

#include "base/common/parsing.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {
namespace {

struct QueueRow {
  std::string id;
  std::string state;
  std::string hosts;
  std::string display_id;  // `ARRAY_INDEX` for a task of an array, and `FIRST+NUMBER` for a component.
  std::string start_time;
};

// squeue lists all tasks of an array and all components of a heterogeneous job, whichever was asked for.
Result<RunningJob> select_queue_rows(const std::string& job, std::vector<QueueRow> rows) {
  const auto is_component = [](const QueueRow& row) { return row.display_id.find('+') != std::string::npos; };
  // The last task of an array has the array's own ID, whereas the ID of a first component means all of them.
  const auto is_named = [&](const QueueRow& row) {
    return row.display_id == job || (row.id == job && !is_component(row));
  };
  if (const auto named = std::ranges::find_if(rows, is_named); named != rows.end()) rows = {QueueRow(*named)};
  if (rows.size() > 1 && !is_component(rows.front())) {
    return make_error(EINVAL, "Slurm job {} has several tasks; name one as squeue prints it, such as {}", job,
                      rows.front().display_id);
  }
  RunningJob result{.id = rows.front().id, .start_time = rows.front().start_time};
  std::set<std::string> known_hosts;
  for (const QueueRow& row : rows) {
    if (row.state != "RUNNING")
      return make_error(EINVAL, "Slurm job {} is {}, not RUNNING", row.display_id, row.state);
    Result<HostList> hosts = parse_host_list(row.hosts);
    if (!hosts) return forward_error(hosts);
    std::erase_if(*hosts, [&](const std::string& host) { return !known_hosts.insert(host).second; });
    result.hosts.insert(result.hosts.end(), hosts->begin(), hosts->end());
    if (!is_component(row)) continue;
    const size_t separator = row.display_id.find('+');
    const auto number = parse_unsigned<uint8_t>(std::string_view(row.display_id).substr(separator + 1));
    if (!number) return make_error(EINVAL, "squeue printed the invalid job ID {}", row.display_id);
    result.id = row.display_id.substr(0, separator);
    result.components.resize(std::max<size_t>(result.components.size(), *number + 1));
    result.components[*number] = std::move(*hosts);
  }
  return result;
}

// Returns ENOENT if Slurm does not know `job`.
Result<std::vector<QueueRow>> read_queue(const std::string& job, Duration timeout) {
  std::vector<std::string> arguments = build_unset_command();
  arguments.insert(arguments.end(), {"SLURM_TIME_FORMAT=%s", "squeue", "--noheader", "--states=all",
                                     "--jobs=" + job, "--format=job|%A|%T|%N|%i|%S"});
  const auto process = Subprocess::start({.arguments = arguments});
  if (!process) return forward_error(process);
  std::vector<QueueRow> rows;
  std::string message;
  const Status status = (*process)->read_lines_until(Clock::now() + timeout, [&](const std::string& line) {
    if (line.starts_with("job|")) {
      const std::vector<std::string> fields = absl::StrSplit(line, '|');
      if (fields.size() == 6) rows.push_back({fields[1], fields[2], fields[3], fields[4], fields[5]});
    } else {
      message = line;
    }
    return false;
  });
  if (!status) return forward_error(status);
  if (!(*process)->is_finished())
    return make_error(ETIMEDOUT, "squeue did not answer before --timeout expired");
  if (!rows.empty()) return rows;
  const bool is_unknown = message.empty() || message.find("Invalid job id") != std::string::npos;
  return make_error(is_unknown ? ENOENT : EIO, "cannot find Slurm job {}: {}", job,
                    message.empty() ? "squeue does not list it" : message);
}

}  // namespace

Result<RunningJob> query_slurm_job(const std::string& job, Duration timeout) {
  return read_queue(job, timeout).and_then(std::bind_front(select_queue_rows, job));
}

Result<std::string> query_job_state(const std::string& job) {
  return read_queue(job, kStateQueryTimeout).map([&](const std::vector<QueueRow>& rows) {
    // The ID of an array's last task also lists the other tasks.
    const auto row = std::ranges::find(rows, job, &QueueRow::id);
    return (row != rows.end() ? *row : rows.front()).state;
  });
}

AllocationState query_slurm_allocation_state(const std::string& job) {
  // A requeue ends the run.
  static const RE2 kEndedState(
      "BOOT_FAIL|CANCELLED|COMPLETED|COMPLETING|DEADLINE|EXPEDITING|FAILED|NODE_FAIL|OUT_OF_MEMORY|PENDING|"
      "PREEMPTED|"
      "REQUEUE.*|RESV_DEL_HOLD|REVOKED|SPECIAL_EXIT|STAGE_OUT|TIMEOUT");
  const auto state = query_job_state(job);
  if (!state) return state.error().code == ENOENT ? AllocationState::kEnded : AllocationState::kActive;
  if (state == "SUSPENDED" || state == "STOPPED") return AllocationState::kSuspended;
  return RE2::FullMatch(*state, kEndedState) ? AllocationState::kEnded : AllocationState::kActive;
}

std::vector<std::string> build_unset_command() {
  static const RE2 kOption("((?:SLURM|SRUN|SQUEUE)_[^=]*)=");
  static const RE2 kConnection("SLURM_(CONF.*|CLUSTERS|WORKING_CLUSTER|JWT|SACK_.*)");
  std::vector<std::string> arguments = {"env"};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    re2::StringPiece assignment(*variable);
    std::string name;
    if (RE2::Consume(&assignment, kOption, &name) && !RE2::FullMatch(name, kConnection))
      arguments.push_back("-u" + name);
  }
  return arguments;
}

}  // namespace tgfs
