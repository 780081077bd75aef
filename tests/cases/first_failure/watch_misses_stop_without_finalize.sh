#!/bin/bash
# Rank 2 executes Fortran's `stop 'message'`, which exits with 0 and without MPI_Finalize. mpirun kills the other ranks
# and fails. `tgfs watch` names rank 2, instead of only a healthy rank that mpirun terminated. With trigger=0 the
# statement is `stop 1`.
# packages: gfortran libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
stop_code=1
((trigger == 0)) || stop_code="'negative density'"
cat > solver.f90 << EOF
program solver
  use mpi_f08
  implicit none
  integer :: rank
  logical :: should_fail
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  print *, 'ready'
  flush(6)
  do
    inquire(file='should_fail', exist=should_fail)
    if (should_fail .and. rank == 2) stop $stop_code
    call MPI_Barrier(MPI_COMM_WORLD)
  end do
end program
EOF
mpifort.openmpi -g -o solver solver.f90
start_session
mpirun.openmpi -n 3 ./solver > log 2>&1 &
launcher_pid=$!
wait_until has_lines 3 log
(wait_until has_monitored_ranks 3; touch should_fail) &
run_tgfs watch
if wait $launcher_pid; then fail_case 'setup: expected mpirun to fail'; fi
expect_output '[Rr]ank 2 '
