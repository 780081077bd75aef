#!/bin/bash
# `globals/OBJECT.NAME` finds an attribute that the object's class stores, also if the class defines `__getattr__`, as every
# torch.nn.Module does, or lists a built-in class before a mixin. With trigger=0 the classes do neither.
. "$CASE_COMMON"
trigger=1
cat > train.py << END
import time
class Model:
    step = 41
    if $trigger:
        def __getattr__(self, name): raise AttributeError(name)
class Defaults: step = 41
class Options(*((dict, Defaults) if $trigger else (Defaults,))): pass
model = Model()
open("ready", "w").close()
time.sleep(600)
END
start_job 1 python3 train.py
wait_until has_files 1 ready
start_session
for name in model Options; do
  run_tgfs read "jobs/job/0/globals/$name.step"
  expect_output '^41$'
done
