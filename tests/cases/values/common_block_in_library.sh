#!/bin/bash
# A Fortran program without -g assigns a variable of a COMMON block. Its shared library, with -g, declares the block as an
# include file would. `globals/` gives the program's copy. With trigger=0 the library also uses the block.
# packages: gfortran
. "$CASE_COMMON"
trigger=1
cat > solver.F90 << 'END'
subroutine advance()
  common /clock/ istart, istep
#if !TRIGGER
  istart = 1
#endif
  call sleep(600)
end subroutine
END
cat > model.f90 << 'END'
program model
  common /clock/ istart, istep
  istep = 42
  call advance()
end program
END
gfortran -g -shared -fPIC -DTRIGGER=$trigger -o libsolver.so solver.F90
gfortran -o program model.f90 ./libsolver.so
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/globals/istep
expect_output '^ +42$'
