#include "base/common/communication_frames.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

TEST(CommunicationFrames, IncludePublicInternalAndUnnamedFunctions) {
  for (const char* frame :
       {"PMPI_Barrier", "MPI_Recv at precv.c:82", "MPI::Comm::Barrier() const", "ompi_barrier_f",
        "pmpi_barrier_", "mpi_barrier_f08_", "mpi_recv_f08ts_ at recv.F90:3", "ompi_mpi_finalize",
        "[libmpich.so.12+0x1c0]", "pshmem_barrier_all", "ncclAllReduce",
        "gloo::allreduce(gloo::AllreduceOptions const&)", "c10d::Work::wait(std::chrono::duration<long>)"}) {
    EXPECT_TRUE(is_communication_frame(frame)) << frame;
  }
}

TEST(CommunicationFrames, ExcludeApplicationFunctionsWithSimilarNames) {
  for (const char* frame : {"", "M", "main", "mpi_exchange_halo_", "mpi_utils::exchange", "my_MPI_Barrier",
                            "nccl_setup", "[libmpiutils.so+0x10]", "c10d::ProcessGroupGloo::runLoop(int)"}) {
    EXPECT_FALSE(is_communication_frame(frame)) << frame;
  }
}

}  // namespace
}  // namespace tgfs
