#!/bin/bash
# A class inherits from `dict` and then from a class with `__getattribute__`. `globals/config.rate` is Python's value or
# fails, and is never the overridden default of the class. With trigger=0 the bases have the other order.
# conda: python=3.14
. "$CASE_COMMON"
trigger=1
bases='Overrides, dict'
((!trigger)) || bases='dict, Overrides'
cat > train.py << END
import time
class Overrides:
    def __getattribute__(self, name):
        return 0.5 if name == "rate" else object.__getattribute__(self, name)
class Config($bases):
    rate = 0.25
config = Config()
assert config.rate == 0.5
open("ready", "w").close()
time.sleep(600)
END
start_job 1 "$CASE_CONDA_PREFIX/bin/python" train.py
wait_until has_files 1 ready
start_session
run_tgfs read jobs/job/@0:timeout=30s/globals/config.rate
expect_output '^ +0.5$|^ENOENT'
