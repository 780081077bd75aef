#!/bin/bash
# An automatic array of a gfortran program overflows rank 2's stack. The job has gfortran's handler and preloads
# libtgfs-crash.so, as watch.md and the tool's own message advise. `tgfs watch --crash` holds rank 2 in `advance`. With
# trigger=0 the program is built with -fno-backtrace, so gfortran does not replace the preloaded handler.
# packages: gfortran libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
cat > ocean.f90 << 'EOF'
program ocean
  use mpi
  implicit none
  integer :: error_code, rank, extent
  logical :: should_refine
  real(8) :: volume, total_volume
  call MPI_Init(error_code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  print *, 'ready'
  flush(6)
  do
    inquire(file='should_refine', exist=should_refine)
    extent = merge(3000, 100, rank == 2 .and. should_refine)
    call advance(extent, volume)
    call MPI_Allreduce(volume, total_volume, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error_code)
  end do
end program
subroutine advance(extent, volume)
  integer :: extent
  real(8) :: volume, height(extent, extent)
  call random_number(height)
  volume = sum(height)
end subroutine
EOF
options=(-g -Ofast -fno-inline)
((trigger)) || options+=(-fno-backtrace)
mpifort.openmpi "${options[@]}" -o ocean ocean.f90
ulimit -s 8192
start_session
mpirun.openmpi -n 3 -x "LD_PRELOAD=${TGFS_LIBRARY%/*}/libtgfs-crash.so" ./ocean > log 2>&1 &
wait_until has_lines 3 log
(wait_until has_breakpoints 3; touch should_refine) &
run_tgfs watch --crash --after 30s
expect_status 6
expect_output '^rank 2 .*SIGSEGV'
reject_output 'could not be held'
expect_output 'advance'
