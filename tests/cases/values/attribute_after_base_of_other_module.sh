#!/bin/bash
# `globals/CLASS.NAME` finds an attribute of a mixin that follows `datetime.date`. With trigger=0 the mixin comes first.
# conda: python=3.14
. "$CASE_COMMON"
trigger=1
cat > train.py << END
import datetime, time
class Defaults: step = 41
class Day(*((datetime.date, Defaults) if $trigger else (Defaults, datetime.date))): pass
open("ready", "w").close()
time.sleep(600)
END
start_job 1 "$CASE_CONDA_PREFIX/bin/python" train.py
wait_until has_files 1 ready
start_session
run_tgfs read jobs/job/@0:timeout=30s/globals/Day.step
expect_output '^ *41$'
