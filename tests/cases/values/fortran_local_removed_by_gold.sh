#!/bin/bash
# gold's --gc-sections has removed an unused COMMON block of a Fortran procedure. It shows no other bytes, and the variables in
# use, also of a COMMON block or an EQUIVALENCE, keep their values. With trigger=0 the linker is the default one.
# packages: gfortran
. "$CASE_COMMON"
trigger=1
linker=bfd
((!trigger)) || linker=gold
cat > program.f90 << 'END'
subroutine solve
  integer :: first_limit, second_limit, third_limit
  common /limits/ first_limit, second_limit, third_limit
  data first_limit, second_limit, third_limit /3*100/
  integer, save :: saved_step, own_step, alias_step
  integer :: first_step, second_step
  common /state/ first_step, second_step
  equivalence (own_step, alias_step)
  saved_step = 41; own_step = 41; first_step = 41; second_step = 41
  call sleep(600)
end subroutine
call solve
end
END
gfortran -g -o program program.f90 -fuse-ld=$linker -Wl,--gc-sections
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/@0:timeout=30s/variables
output=$(grep -F solve. <<< "$output")
for name in first second third; do expect_output "${name}_limit.*<optimized out>$"; done
for name in saved own alias first second; do expect_output "${name}_step.* 41$"; done
