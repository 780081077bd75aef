#!/bin/bash
# The main thread of a Python rank is in native code that has released the GIL, and increments each of the 4,096
# elements of an array in turn. Another thread wakes twice a second. At any instant, the extremes differ by at most 1.
# The Python values of a read are from one instant, or the read fails; only arrays above 4,096 elements are excepted.
# packages: python3-numpy
. "$CASE_COMMON"
trigger=1
compile_c kernel.so -O2 -shared -fPIC << 'END'
void relax(volatile long* field, long count) { for (;;) for (long index = 0; index < count; index++) field[index]++; }
END
cat > program.py << END
import ctypes, threading, time, numpy
field = numpy.zeros(4096, dtype=numpy.int64)
library = ctypes.CDLL("./kernel.so")
def send_heartbeats():
    while True: time.sleep(0.5)
if $trigger: threading.Thread(target=send_heartbeats).start()
open("ready", "w").close()
library.relax(ctypes.c_void_p(field.ctypes.data), ctypes.c_long(field.size))
END
start_job 1 python3 program.py
wait_until test -e ready
start_session
run_command python3 -c 'import collections, tgfs
spreads = collections.Counter()
with tgfs.Session() as session:
    for _ in range(300):
        for content in session.read("jobs/job/@0/summaries/field").classes:
            fields = dict(line.split(": ") for line in content.text.splitlines())
            spreads[int(fields["max"]) - int(fields["min"])] += 1
print("reads by max - min:", sorted(spreads.items()))
print("mixed_count:", sum(count for spread, count in spreads.items() if spread > 1))'
expect_output '^mixed_count: 0$'
