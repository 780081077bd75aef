#include "provider/process/identity/launchers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/common/digest.h"
#include "provider/process/process.h"

namespace tgfs::process {
namespace {

// Alternatives in order of priority, separated by spaces.
using Names = std::string_view;

class Variables {
 public:
  Variables(std::string_view environment, std::string_view node_name)
      : assignments_(split_fields(environment, '\0')), node_name_(node_name) {}

  // Returns the value of the first of `names` that is set, or an empty string.
  std::string_view get_value(Names names) const {
    for (const std::string_view name : split_fields(names, ' ')) {
      for (std::string_view assignment : assignments_) {
        if (consume_prefix(assignment, name) && consume_prefix(assignment, "=")) return assignment;
      }
    }
    return {};
  }

  std::optional<uint32_t> get_number(Names names) const { return parse_numeric_name(get_value(names)); }
  std::string_view get_node_name() const { return node_name_; }

 private:
  std::vector<std::string_view> assignments_;
  std::string_view node_name_;
};

// Replaces the characters that would need quoting in a path, a selector or a shell.
std::string sanitize_name(std::string_view text) {
  constexpr size_t kMaxJobNameLength = 200;
  std::string name(text.substr(0, kMaxJobNameLength));
  std::ranges::replace_if(
      name,
      [](unsigned char character) {
        return std::isalnum(character) == 0 && character != '.' && character != '-';
      },
      '_');
  if (name.starts_with('.') || name.starts_with('-')) name[0] = '_';
  return name;
}

// Replaces an identifier that is long or that `sanitize_name` would change by a digest.
std::string shorten_identifier(std::string_view identifier) {
  constexpr size_t kMaxLength = 16;
  if (identifier.size() <= kMaxLength && sanitize_name(identifier) == identifier)
    return std::string(identifier);
  return fmt::format("{:010x}", compute_digest(identifier).low >> 24);
}

struct JobName {
  std::string base;  // Empty if the variables name no job.
  std::string suffix;
};

bool is_loopback_host(std::string_view host) {
  const std::string address = absl::AsciiStrToLower(std::string(host));
  // A connection to the wildcard address also reaches the host itself.
  constexpr auto kAddresses =
      std::to_array<std::string_view>({"::1", "[::1]", "0.0.0.0", "::", "ip6-localhost"});
  return address.starts_with("localhost") || address.starts_with("127.") ||
         std::ranges::count(kAddresses, address) != 0;
}

bool has_loopback_address(const Variables& variables) {
  return is_loopback_host(variables.get_value("MASTER_ADDR"));
}

JobName name_jax_job(const Variables& variables) {
  const std::string_view address = variables.get_value("JAX_COORDINATOR_ADDRESS");
  if (address.empty()) return {};
  const size_t colon = std::min(address.rfind(':'), address.size() - 1);
  const std::string_view host = address.substr(0, colon);
  return {fmt::format("jax-{}-{}", host, address.substr(colon + 1)),
          std::string(is_loopback_host(host) ? variables.get_node_name() : "")};
}

JobName name_torch_job(const Variables& variables) {
  const std::string_view address = variables.get_value("MASTER_ADDR");
  const std::string_view port = variables.get_value("MASTER_PORT");
  if (address.empty() || port.empty()) return {};
  JobName name{fmt::format("torch-{}-{}", address, port)};
  const std::string_view run_id = variables.get_value("TORCHELASTIC_RUN_ID");
  if (!run_id.empty() && run_id != "none") name.suffix = shorten_identifier(run_id);
  // Every host can have its own job at 127.0.0.1:29500, torchrun's default. Only the sizes prove that such
  // a job spans several nodes, as it can through a tunnel or in containers with one network.
  const auto local_size = variables.get_number("LOCAL_WORLD_SIZE");
  if (has_loopback_address(variables) && (!local_size || local_size >= variables.get_number("WORLD_SIZE")))
    name.suffix += fmt::format("{}{}", name.suffix.empty() ? "" : ".", variables.get_node_name());
  return name;
}

JobName name_intel_mpi_job(const Variables& variables) {
  const std::string_view uuid = variables.get_value("I_MPI_HYDRA_UUID");
  if (uuid.empty()) return {};
  const uint32_t group = variables.get_number("HYDRA_BSTRAP_PGID").value_or(0);
  return {fmt::format("impi-{}{}", shorten_identifier(uuid), group == 0 ? "" : fmt::format(".{}", group))};
}

JobName name_flux_job(const Variables& variables) {
  // Flux writes the prefix `f` of an ID as U+0192 on a host with a UTF-8 locale.
  const auto get_ascii_value = [&](Names name) {
    return absl::StrReplaceAll(std::string(variables.get_value(name)), {{"\xC6\x92", "f"}});
  };
  const std::string id = get_ascii_value("FLUX_JOB_ID");
  if (id.empty()) return {};
  // An ID is unique only within one instance, and instances nest. The path has the IDs of the enclosing
  // instances and of the job, and in later versions first the name of the outermost instance.
  const std::string path = get_ascii_value("FLUX_JOB_ID_PATH");
  const bool is_nested = path.find("/f") != path.rfind("/f");
  return {"flux-" + id, is_nested ? shorten_identifier(path) : ""};
}

JobName name_slurm_job(const Variables& variables) {
  constexpr uint32_t kFirstReservedStep = 0xfffffff0;  // The batch, extern and interactive steps.
  const std::string_view job = variables.get_value("SLURM_JOB_ID SLURM_JOBID");
  const auto step = variables.get_number("SLURM_STEP_ID SLURM_STEPID");
  return {job.empty() || !step || *step >= kFirstReservedStep ? "" : fmt::format("{}.{}", job, *step)};
}

JobName name_pals_job(const Variables& variables) {
  const std::string_view id = variables.get_value("PALS_APID");
  // Slurm's plug-in mpi/cray_shasta also sets PALS's variables, with the step's name as the ID.
  if (id.empty() || id == name_slurm_job(variables).base) return {};
  return {fmt::format("pals-{}", id)};
}

JobName name_open_mpi_job(const Variables& variables) {
  return {std::string(variables.get_value("PMIX_NAMESPACE OMPI_MCA_ess_base_jobid"))};
}

JobName name_pmi_job(const Variables& variables) {
  return {std::string(variables.get_value("PMIX_NAMESPACE PMI_JOBID"))};
}

struct LauncherRow {
  Launcher launcher;
  JobName (*name_job)(const Variables&);  // Null if the launcher's program names the job.
  Names rank_variables;
  Names size_variables;
  Names private_variables;  // A job made by hand has none of them.
  Names commands;           // The kernel keeps the first 15 bytes.
};

constexpr auto kLaunchers = std::to_array<LauncherRow>({
    {Launcher::kTorchrun, name_torch_job, "RANK", "WORLD_SIZE", "TORCHELASTIC_ERROR_FILE",
     "torchrun pt_elastic"},
    {Launcher::kOpenMpi, name_open_mpi_job, "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE",
     "PMIX_SERVER_URI2 PMIX_SERVER_URI21 PMIX_SERVER_URI4",
     "orted prted orterun prterun prte mpirun mpiexec mpirun.openmpi mpiexec.openmpi"},
    {Launcher::kIntelMpi, name_intel_mpi_job, "PMI_RANK PMI_ID", "PMI_SIZE", "HYDRA_BSTRAP_PROXY_ID", ""},
    {Launcher::kHydra, nullptr, "PMI_RANK PMI_ID", "PMI_SIZE", "HYDI_CONTROL_FD",
     "hydra_pmi_proxy hydra_bstrap_pr mpiexec.hydra mpiexec.mpich mpirun.mpich"},
    {Launcher::kFlux, name_flux_job, "FLUX_TASK_RANK", "FLUX_JOB_SIZE", "FLUX_JOB_TMPDIR",
     "flux-shell flux-broker"},
    {Launcher::kPals, name_pals_job, "PALS_RANKID", "PMI_SIZE", "PALS_SPOOL_DIR", "palsd"},
    {Launcher::kSlurm, name_slurm_job, "SLURM_PROCID", "SLURM_STEP_NUM_TASKS SLURM_NTASKS",
     "SLURM_STEP_LAUNCHER_PORT", "slurmstepd srun salloc"},
    {Launcher::kPmi, name_pmi_job, "PMIX_RANK PMI_RANK", "PMI_SIZE", "", ""},
    {Launcher::kTgfs, nullptr, "", "", "", "tgfs tgfsd"},
});

// These count only in a process without another claim, because a script can export them to all its ranks.
constexpr LauncherRow kJaxRow{Launcher::kJax, name_jax_job, "JAX_PROCESS_ID", "JAX_NUM_PROCESSES"};
// Lightning's own launcher. Its variables do not state the ranks of the other nodes.
constexpr LauncherRow kFirstNodeRow{Launcher::kTorchrun, name_torch_job, "LOCAL_RANK", "WORLD_SIZE"};

std::optional<RankClaim> parse_claim(const LauncherRow& row, const Variables& variables) {
  const auto rank = variables.get_number(row.rank_variables);
  if (!rank) return std::nullopt;
  const JobName name = row.name_job != nullptr ? row.name_job(variables) : JobName{};
  if (row.name_job != nullptr && name.base.empty()) return std::nullopt;
  const uint32_t size = variables.get_number(row.size_variables).value_or(0);
  RankClaim claim{.launcher = row.launcher,
                  .job_name = sanitize_name(name.suffix.empty() ? name.base : name.base + '.' + name.suffix),
                  .short_name = sanitize_name(name.base),
                  .rank = *rank,
                  .job_size = size > *rank ? size : 0,
                  .is_from_launcher = !variables.get_value(row.private_variables).empty()};
  if (row.launcher == Launcher::kHydra && variables.get_value("PMI_SPAWNED") == "1")
    claim.spawn_node_name = sanitize_name(variables.get_node_name());
  if (row.launcher == Launcher::kTorchrun) {
    if (variables.get_value("TORCHELASTIC_RUN_ID TORCHELASTIC_RESTART_COUNT").empty())
      claim.launcher = Launcher::kTorch;
    claim.attempt = variables.get_number("TORCHELASTIC_RESTART_COUNT").value_or(0);
    claim.has_loopback_address = has_loopback_address(variables);
  }
  return claim;
}

RangeSet find_local_ranks(const RankClaim& claim, const Variables& variables) {
  if (claim.launcher == Launcher::kSlurm)
    return parse_range_list(variables.get_value("SLURM_GTIDS")).value_or(RangeSet());
  if (const auto index = variables.get_number("LOCAL_RANK"); claim.launcher == Launcher::kTorchrun && index) {
    const uint64_t first_rank = claim.rank - std::min(*index, claim.rank);
    return RangeSet::from_range(first_rank,
                                first_rank + variables.get_number("LOCAL_WORLD_SIZE").value_or(0));
  }
  // An MPI launcher can place any ranks on a node, so only a job on one node has known ones.
  const auto local_size = variables.get_number(
      claim.launcher == Launcher::kOpenMpi ? "OMPI_COMM_WORLD_LOCAL_SIZE" : "MPI_LOCALNRANKS");
  return RangeSet::from_range(0, local_size == claim.job_size ? claim.job_size : 0);
}

std::string_view find_option(std::span<const std::string> arguments, std::string_view name) {
  const auto found = std::ranges::find(arguments, name);
  return arguments.end() - found >= 2 ? found[1] : std::string_view();
}

bool is_torchrun_command(std::string_view command, std::span<const std::string> arguments) {
  if (!command.starts_with("python") || arguments.size() < 2) return false;
  const std::string_view module = find_option(arguments.first(std::min<size_t>(arguments.size(), 5)), "-m");
  return module == "torch.distributed.run" || module == "torch.distributed.launch" ||
         arguments[1].ends_with("/torchrun");
}

}  // namespace

EnvironmentClaims parse_rank_claims(std::string_view environment, std::string_view node_name) {
  const Variables variables(environment, node_name);
  EnvironmentClaims result{
      .slurm_job = sanitize_name(variables.get_value("SLURM_JOB_ID_HET_GROUP_0 SLURM_JOB_ID SLURM_JOBID"))};
  for (const LauncherRow& row : kLaunchers) {
    if (auto claim = parse_claim(row, variables)) result.claims.push_back(std::move(*claim));
  }
  if (result.claims.empty()) {
    auto claim = parse_claim(kJaxRow, variables);
    if (!claim && variables.get_number("NODE_RANK") == 0U) claim = parse_claim(kFirstNodeRow, variables);
    if (claim) result.claims.push_back(std::move(*claim));
  }
  for (const RankClaim& claim : result.claims)
    result.local_ranks[claim.launcher] = find_local_ranks(claim, variables);
  return result;
}

std::optional<LauncherProgram> find_launcher_program(std::string_view command,
                                                     std::span<const std::string> arguments) {
  if (is_torchrun_command(command, arguments)) return LauncherProgram{Launcher::kTorchrun};
  if (command.starts_with("flux-broker-")) command = "flux-broker";  // It appends its rank.
  const auto* row = std::ranges::find_if(kLaunchers, [&](const LauncherRow& candidate) {
    return std::ranges::count(split_fields(candidate.commands, ' '), command) != 0;
  });
  if (row == kLaunchers.end()) return std::nullopt;
  LauncherProgram program{row->launcher};
  // Every proxy of a job connects to one address of mpiexec.
  if (std::string address(find_option(arguments, "--control-port")); !address.empty()) {
    std::ranges::replace(address, ':', '-');
    program.job_name = sanitize_name("mpich-" + address);
  }
  return program;
}

}  // namespace tgfs::process
