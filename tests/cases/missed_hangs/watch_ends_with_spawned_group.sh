#!/bin/bash
# A manager spawns two workers with MPI_Comm_spawn. They finish, and the manager then loops for ever. `tgfs watch` without a
# job does not report the job's end while mpirun runs, and reports the stall. With trigger=0 it is given the manager's job.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
export OMPI_MCA_btl=self,tcp OMPI_MCA_btl_tcp_if_include=lo
CC=mpicc.openmpi compile_c solver -g << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(void) {
  MPI_Comm peers;
  MPI_Init(0, 0);
  MPI_Comm_get_parent(&peers);
  const int is_manager = peers == MPI_COMM_NULL;
  if (is_manager) {
    MPI_Comm_spawn("./solver", MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers, MPI_ERRCODES_IGNORE);
    close(creat("started", 0644));
  }
  for (volatile double value = 0.3; access("finish", F_OK); usleep(5000))
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
  MPI_Comm_disconnect(&peers);
  for (volatile int is_looping = is_manager; is_looping;) {}
  MPI_Finalize();
}
END
start_session
mpirun.openmpi -n 1 ./solver &
wait_until test -e started
arguments=()
((trigger)) || arguments=("$(tgfs ls jobs | sort | head -1)")
tgfs watch --after 1s --exit-on stalled "${arguments[@]}" &
watch_pid=$!
get_switch_count() { grep "^voluntary" "/proc/$1/status" | cut -f2; }
wait_until eval '(($(get_switch_count $watch_pid) > 40))'  # It has taken several samples.
touch finish
wait "$watch_pid" || exit_status=$?
expect_status 5
