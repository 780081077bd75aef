#!/bin/bash
# A Fortran program opens a group with position="append". Its line must reach each member, or a statement must fail.
# libgfortran writes at the size from fstat, and ignores the ESPIPE of that write when it flushes at CLOSE.
# packages: gfortran
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1  # 0: the members have equal sizes.

mkdir -p hosts/sim{0,1}
seq 1000 > hosts/sim0/app.log
seq $((trigger ? 10 : 1000)) | tee expected > hosts/sim1/app.log
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
group=mnt/nodes/@all/files/app/app.log
cat > append.f90 << END
open(9, file="$group", position="append")
write(9, "(a)") "appended"
close(9)
end
END
gfortran append.f90 -o append
run_command ./append
((exit_status != 0)) || expect_equal 'last line on sim1' appended "$(tail -1 hosts/sim1/app.log)"
