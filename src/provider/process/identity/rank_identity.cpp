#include "provider/process/identity/rank_identity.h"

#include <algorithm>
#include <cctype>

#include "provider/entry/basic_entries.h"
#include "provider/process/procfs.h"

namespace tgfs::process {
namespace {

using VariableNames = std::initializer_list<std::string_view>;

class Variables {
 public:
  explicit Variables(std::string_view environment) : assignments_(split_fields(environment, '\0')) {}

  // Returns the value of the first of `names` that is set, or an empty string.
  std::string_view get_value(VariableNames names) const {
    for (const std::string_view name : names) {
      for (const std::string_view assignment : assignments_) {
        if (assignment.starts_with(name) && assignment.substr(name.size()).starts_with('=')) {
          return assignment.substr(name.size() + 1);
        }
      }
    }
    return {};
  }

  std::optional<uint32_t> get_number(VariableNames names) const {
    return parse_numeric_name(get_value(names));
  }

 private:
  std::vector<std::string_view> assignments_;
};

// Replaces the characters of `job_name` that would need quoting in a path, a selector or a shell.
std::optional<RankIdentity> make_identity(std::string_view job_name, std::optional<uint32_t> rank,
                                          std::optional<uint32_t> job_size) {
  constexpr size_t kMaxJobNameLength = 200;
  if (job_name.empty() || !rank) return std::nullopt;
  std::string name(job_name.substr(0, kMaxJobNameLength));
  std::replace_if(
      name.begin(), name.end(),
      [](unsigned char character) {
        return std::isalnum(character) == 0 && character != '.' && character != '-';
      },
      '_');
  if (name[0] == '.' || name[0] == '-') name[0] = '_';
  return RankIdentity{std::move(name), *rank, job_size > rank ? job_size : std::nullopt};
}

// The run ID is often the default, `none`, but the store's address is unique.
std::optional<RankIdentity> parse_torch_identity(const Variables& variables) {
  const std::string_view address = variables.get_value({"MASTER_ADDR"});
  const std::string_view port = variables.get_value({"MASTER_PORT"});
  if (address.empty() || port.empty()) return std::nullopt;
  return make_identity(fmt::format("torch-{}-{}", address, port), variables.get_number({"RANK"}),
                       variables.get_number({"WORLD_SIZE"}));
}

std::optional<RankIdentity> parse_open_mpi_identity(const Variables& variables) {
  return make_identity(variables.get_value({"PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid"}),
                       variables.get_number({"OMPI_COMM_WORLD_RANK"}),
                       variables.get_number({"OMPI_COMM_WORLD_SIZE"}));
}

// Every proxy of a job connects to one address of mpiexec. MPI_Comm_spawn adds process groups.
std::optional<RankIdentity> parse_hydra_identity(const Variables& variables,
                                                 std::string_view proxy_command_line) {
  const auto arguments = split_fields(proxy_command_line, '\0');
  const auto get_option = [&](std::string_view name) {
    const auto found = std::find(arguments.begin(), arguments.end(), name);
    return arguments.end() - found >= 2 ? found[1] : std::string_view();
  };
  std::string address(get_option("--control-port"));
  if (address.empty()) return std::nullopt;
  std::replace(address.begin(), address.end(), ':', '-');
  if (const uint64_t group = parse_leading_number(get_option("--pgid"))) address += fmt::format(".{}", group);
  return make_identity("mpich-" + address, variables.get_number({"PMI_RANK", "PMI_ID"}),
                       variables.get_number({"PMI_SIZE"}));
}

std::optional<RankIdentity> parse_slurm_identity(const Variables& variables) {
  constexpr uint32_t kFirstReservedStep = 0xfffffff0;  // The batch, extern and interactive steps.
  const std::string_view job = variables.get_value({"SLURM_JOB_ID", "SLURM_JOBID"});
  const auto step = variables.get_number({"SLURM_STEP_ID", "SLURM_STEPID"});
  if (job.empty() || !step || *step >= kFirstReservedStep) return std::nullopt;
  return make_identity(fmt::format("{}.{}", job, *step), variables.get_number({"SLURM_PROCID"}),
                       variables.get_number({"SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"}));
}

std::optional<RankIdentity> parse_pmi_identity(const Variables& variables) {
  return make_identity(variables.get_value({"PMIX_NAMESPACE", "PMI_JOBID"}),
                       variables.get_number({"PMIX_RANK", "PMI_RANK"}), variables.get_number({"PMI_SIZE"}));
}

}  // namespace

// Launchers nest (srun starts Hydra's proxies, mpirun starts torchrun), so the innermost has priority.
std::optional<RankIdentity> parse_rank_identity(std::string_view environment,
                                                const std::function<std::string()>& get_proxy_command_line) {
  const Variables variables(environment);
  auto identity = parse_torch_identity(variables);
  if (!identity) identity = parse_open_mpi_identity(variables);
  if (!identity && variables.get_number({"PMI_RANK", "PMI_ID"}))
    identity = parse_hydra_identity(variables, get_proxy_command_line());
  if (!identity) identity = parse_slurm_identity(variables);
  if (!identity) identity = parse_pmi_identity(variables);
  return identity;
}

}  // namespace tgfs::process
