#!/bin/bash
# `globals/OBJECT.NAME` gives the value that Python gives, or fails. It never gives the default of the class while the
# object has its own value: in a subclass of threading.local, and before Python 3.12 in a subclass of a named tuple or
# of int. With trigger=0 the classes derive from a plain class.
. "$CASE_COMMON"
trigger=1
cat > train.py << 'END'
import collections, sys, threading, time
class Plain:
    def __init__(self, *arguments): pass
bases = [threading.local, collections.namedtuple("Shape", "rows"), int] if sys.argv[1] == "1" else [Plain] * 3
class Context(bases[0]): step = 0
class Batch(bases[1]): step = 0
class Epoch(bases[2]): step = 0
context, batch, epoch = Context(), Batch(8), Epoch(3)
context.step = batch.step = epoch.step = 500
open("ready", "w").close()
time.sleep(600)
END
start_job 1 python3 train.py "$trigger"
wait_until has_files 1 ready
start_session
wrong_values=''
for name in context batch epoch; do
  run_tgfs read "jobs/job/0/globals/$name.step"
  [[ $exit_status != 0 || $output == 500 ]] || wrong_values+="$name.step=$output "
done
expect_equal 'values other than 500' '' "$wrong_values"
