#!/bin/bash
# `globals/OBJECT.NAME` finds an attribute of a mixin that follows a built-in base, unless that base has the name too.
# With trigger=0 the mixin has no built-in base before it.
# conda: python=3.14
. "$CASE_COMMON"
trigger=1
cat > train.py << END
import collections, time
class Defaults: step = keys = args = errno = 41
class Options(*((dict, Defaults) if $trigger else (Defaults,))): pass
class Ordered(collections.OrderedDict, Defaults): pass
class Failure(OSError, Defaults): pass
options = Options()
open("ready", "w").close()
time.sleep(600)
END
start_job 1 "$CASE_CONDA_PREFIX/bin/python" train.py
wait_until has_files 1 ready
start_session
names=(Options options)
((!trigger)) || names+=(Ordered Failure)
for name in "${names[@]}"; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/$name.step"
  expect_output '^ *41$'
done
for name in Ordered.keys Failure.args Failure.errno; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/$name"
  reject_output '^ *41$'
done
