// The built-in workload: an adaptive-mesh solver in which one rank spins on a lock instead of sending its
// halo. Its two neighbors wait for that message, and every other rank polls in a later MPI call.
#include <array>
#include <random>

#include "provider/entry/basic_entries.h"
#include "provider/simulated/job_description.h"

namespace tgfs {
namespace {

constexpr std::string_view kMeshType =
    "amr::BlockMesh<amr::Cell<hydro::ConservedState<double, 5>, 3>, amr::HilbertPartition<3>, "
    "amr::GhostLayer<2> >";

// The frames that all ranks share. `{mesh}` stands for kMeshType.
constexpr std::string_view kSolverFrames = R"(_start
__libc_start_main
__libc_start_call_main
main
hydro::Application::run
hydro::Simulation<{mesh}>::evolve
hydro::Simulation<{mesh}>::advance_coarse_step
amr::LevelHierarchy<{mesh}>::advance_level
amr::Subcycler<{mesh}>::advance_finer_levels
amr::LevelHierarchy<{mesh}>::advance_level
amr::Subcycler<{mesh}>::advance_finer_levels
amr::LevelHierarchy<{mesh}>::advance_level
hydro::RungeKutta3<hydro::EulerEquations<hydro::IdealGas>, {mesh}>::take_step
hydro::RungeKutta3<hydro::EulerEquations<hydro::IdealGas>, {mesh}>::compute_stage
hydro::SourceTerms<hydro::EulerEquations<hydro::IdealGas>, {mesh}>::add_gravity
gravity::SelfGravity<{mesh}>::update_potential
gravity::PoissonProblem<{mesh}>::solve
linear::ConjugateGradient<linear::Laplacian<{mesh}>, linear::Multigrid<{mesh}> >::solve
linear::ConjugateGradient<linear::Laplacian<{mesh}>, linear::Multigrid<{mesh}> >::iterate
linear::Multigrid<{mesh}>::apply
linear::Multigrid<{mesh}>::run_v_cycle
linear::Multigrid<{mesh}>::correct_on_coarse_grid
linear::Multigrid<{mesh}>::run_v_cycle
linear::Multigrid<{mesh}>::correct_on_coarse_grid
linear::Multigrid<{mesh}>::run_v_cycle
linear::Multigrid<{mesh}>::correct_on_coarse_grid
linear::Multigrid<{mesh}>::run_v_cycle
)";

constexpr std::string_view kSpinningFrames =
    "linear::smooth_red_black\namr::exchange_halo\namr::BufferPool::acquire_buffer\namr::spin_on_lock\n";
constexpr std::string_view kNeighborFrames =
    "linear::smooth_red_black\namr::exchange_halo\nPMPI_Sendrecv\nompi_request_default_wait\n";

constexpr std::array<std::string_view, 3> kWaitingFrames{
    "linear::compute_residual_norm\nPMPI_Allreduce\nompi_coll_tuned_allreduce_intra_dec_fixed\n"
    "ompi_coll_base_allreduce_intra_recursivedoubling\nompi_coll_base_sendrecv_actual\nompi_request_default_"
    "wait\n",
    "linear::restrict_residual\namr::finish_coarse_fine_copy\nPMPI_Waitall\nompi_request_default_wait_all\n",
    "linear::solve_coarsest_grid\nPMPI_Bcast\nompi_coll_tuned_bcast_intra_dec_fixed\n"
    "ompi_coll_base_bcast_intra_binomial\nompi_coll_base_bcast_intra_generic\nompi_request_default_wait\n"};

// Where a sample finds a rank that polls in the MPI library.
constexpr std::array<std::string_view, 13> kProgressFrames{
    "opal_progress\nmca_pml_ucx_progress\nucp_worker_progress\nuct_rc_mlx5_iface_progress\n",
    "opal_progress\nmca_pml_ucx_progress\nucp_worker_progress\nuct_mm_iface_progress\n",
    "opal_progress\nmca_pml_ucx_progress\nucp_worker_progress\n",
    "opal_progress\n",
    "opal_progress\nmca_pml_ucx_progress\nucp_worker_progress\nuct_dc_mlx5_iface_progress\n",
    "opal_progress\nmca_pml_ucx_progress\n",
    "opal_progress\nmca_pml_ucx_progress\nucp_worker_progress\nuct_ud_mlx5_iface_progress\n",
    "opal_progress\nompi_coll_libnbc_progress\n",
    "",
    "opal_progress\nopal_timer_linux_get_cycles_sys_timer\n",
    "opal_progress\nopal_progress_events\nevent_base_loop\npoll_dispatch\n__poll\n",
    "opal_progress\nopal_progress_events\nevent_base_loop\n",
    "opal_progress\nopal_progress_events\nevent_base_loop\nclock_gettime\n"};

constexpr size_t kWaitingStackCount = 37;
constexpr uint32_t kTargetRunCount = 200;

// Gives runs of consecutive ranks to each stack once, and then with Zipf frequencies.
void distribute_ranks(uint32_t rank_count, std::vector<StackRule>& stacks) {
  std::vector<size_t> weighted_indexes;
  for (size_t index = 0; index < stacks.size(); ++index) {
    weighted_indexes.insert(weighted_indexes.end(), stacks.size() / (index + 1), index);
  }
  // The standard fixes this generator's sequence, so every host builds the same workload.
  std::minstd_rand generator(rank_count);
  const uint32_t max_run_length = std::max(1U, 2 * rank_count / kTargetRunCount);
  for (uint64_t begin = 0, run_index = 0; begin < rank_count; ++run_index) {
    const uint64_t end = std::min<uint64_t>(rank_count, begin + 1 + generator() % max_run_length);
    const size_t index =
        run_index < stacks.size() ? run_index : weighted_indexes[generator() % weighted_indexes.size()];
    stacks[index].ranks.insert_range(begin, end);
    begin = end;
  }
}

std::vector<StackRule> create_stacks(uint32_t rank_count) {
  const std::string solver_frames = expand_placeholder(kSolverFrames, "{mesh}", kMeshType);
  std::vector<StackRule> stacks;
  using Operations = std::vector<evidence::Operation>;
  using Peer = evidence::MessagePeer;
  const evidence::Communicator world = make_world_communicator(rank_count);
  const auto make_receive = [&](Peer peer) {
    return Operations{{.kind = evidence::OperationKind::kReceive,
                       .communicator = world,
                       .peer = peer,
                       .tag = 7,
                       .byte_count = 32768}};
  };
  // By kWaitingFrames.
  const std::array waiting_operations{Operations{{.call = "MPI_Allreduce", .communicator = world}},
                                      make_receive({Peer::Kind::kAny}),
                                      Operations{{.call = "MPI_Bcast", .communicator = world, .root = 0}}};
  const auto add_stack = [&](std::string_view call_frames, std::string_view progress_frames,
                             const Operations& operations) {
    stacks.push_back({{}, fmt::format("{}{}{}", solver_frames, call_frames, progress_frames), operations});
  };
  const auto move_rank_to_last_stack = [&](uint32_t rank) {
    for (StackRule& stack : stacks) stack.ranks.erase(rank % rank_count);
    stacks.back().ranks.insert(rank % rank_count);
  };
  for (size_t index = 0; index < kWaitingStackCount; ++index) {
    add_stack(kWaitingFrames[index % kWaitingFrames.size()], kProgressFrames[index / kWaitingFrames.size()],
              waiting_operations[index % kWaitingFrames.size()]);
  }
  distribute_ranks(rank_count, stacks);

  const uint32_t spinning_rank = rank_count * 5 / 13;
  add_stack(kNeighborFrames, kProgressFrames[0], make_receive({Peer::Kind::kRelative, 1}));
  move_rank_to_last_stack(spinning_rank + rank_count - 1);
  add_stack(kNeighborFrames, kProgressFrames[1], make_receive({Peer::Kind::kRelative, -1}));
  move_rank_to_last_stack(spinning_rank + 1);
  add_stack(kSpinningFrames, "", {});
  move_rank_to_last_stack(spinning_rank);
  return stacks;
}

}  // namespace

Result<Workload> create_hung_job_workload(uint32_t node_count, uint32_t ranks_per_node) {
  if (node_count == 0 || node_count > kMaxSimulatedNodeCount) {
    return make_error(EINVAL, "the simulated node count must be from 1 to {}, got {}", kMaxSimulatedNodeCount,
                      node_count);
  }
  const uint64_t rank_count = uint64_t{node_count} * ranks_per_node;
  if (rank_count == 0 || rank_count > kMaxSimulatedRankCount) {
    return make_error(EINVAL, "the simulated rank count must be from 1 to {}, got {}", kMaxSimulatedRankCount,
                      rank_count);
  }
  const JobDescription job{.name = "sim",
                           .rank_count = static_cast<uint32_t>(rank_count),
                           .stacks = create_stacks(rank_count),
                           .fields = {{"rss_kb", 1800000, 104729, 400009}, {"cpu_percent", 90, 7, 11}}};
  return build_workload(node_count, {&job, 1});
}

}  // namespace tgfs
