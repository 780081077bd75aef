#!/bin/bash
# A Fortran program writes two records to a group and replaces the second after `backspace`, which reads the report as if it
# were the file. Each member has the first record, or the program fails. With trigger=0 it writes to single files.
# user: root
# packages: gfortran
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
cat > writer.f90 << 'END'
character(200) path
call getarg(1, path)
open(1, file=path, status='replace')
write(1, '(a)') 'first'
write(1, '(a)') 'second'
backspace(1)
write(1, '(a)') 'third'
close(1)
end
END
gfortran writer.f90 -o writer
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
selector=sim1
((trigger == 0)) || selector=@all
run_command ./writer mnt/nodes/$selector/files/data/records
((exit_status != 0)) || expect_equal 'records on sim1' 'first third' "$(xargs < hosts/sim1/records)"
