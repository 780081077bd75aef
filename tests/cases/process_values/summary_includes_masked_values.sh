#!/bin/bash
# A NumPy masked array has a fill value below its mask. Its summary must not show that as the minimum.
# packages: python3-numpy
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
cat > program.py << END
import time, numpy
field = numpy.ma.masked_less([1, 2, -999 if $trigger else 3], 0)
open("ready", "w").close()
time.sleep(600)
END
start_job 1 python3 program.py
wait_until test -e ready
start_session
run_tgfs read jobs/job/0/summaries/field
expect_status 0
check_known_issue expect_output '^min: 1$'
