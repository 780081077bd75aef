#!/bin/bash
# NumPy masked arrays have fill values below their masks. No summary or value shows them.
# packages: python3-numpy
. "$CASE_COMMON"
cat > program.py << 'END'
import time, numpy
field = numpy.ma.masked_less([1, 2, -999], 0)
plain = numpy.ma.array([1, 2, -999])
hidden = numpy.ma.masked_all(3)
grid = numpy.ma.masked_less(numpy.arange(-150_000., 150_000.).reshape(600, 500), 7)
grid.data[0, 0] = grid.data[400, 3] = numpy.nan
transposed = grid.T
open("ready", "w").close()
time.sleep(600)
END
start_job 1 python3 program.py
wait_until test -e ready
start_session
run_tgfs read jobs/job/0/summaries/field
expect_output '^min: 1$'
run_tgfs read 'jobs/job/0/values/field[1:]'
expect_output '\]: 2$'
expect_output '\]: --$'
run_tgfs read jobs/job/0/summaries/plain
expect_output '^min: -999$'
run_tgfs read jobs/job/0/summaries/hidden
expect_status 0
reject_output '^min'
for array_and_index in 'grid 400, ?3' 'transposed 3, ?400'; do
  run_tgfs read "jobs/job/0/summaries/${array_and_index%% *}"
  expect_output '^min: 7(\.0)?$'
  expect_output '^nan_count: 1$'
  expect_output "^first_nan: \[${array_and_index#* }\]$"
done
