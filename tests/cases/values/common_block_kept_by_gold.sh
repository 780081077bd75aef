#!/bin/bash
# A Fortran program is linked with gold's --gc-sections. The variables of a COMMON block that it uses have their values.
# With trigger=0 the link has no --gc-sections.
# packages: gfortran
. "$CASE_COMMON"
trigger=1
options=(-g -fuse-ld=gold -fdata-sections)
((!trigger)) || options+=('-Wl,--gc-sections')
cat > model.f90 << 'END'
module ice
  integer :: layers = 4, unused_level = 9
end module
program model
  use ice
  common /clock/ istart, istep
  istep = layers + 2
  call sleep(600)
end program
END
gfortran "${options[@]}" -o program model.f90
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/globals/istep
expect_output '^ +6$'
