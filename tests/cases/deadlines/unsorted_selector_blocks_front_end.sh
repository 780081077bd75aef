#!/bin/bash
# A client of a job with 512,000 ranks selects the union of two scattered sets of 12,800 ranks. That read and another
# client's `resume` each return within their timeout of 5 s. With trigger=0 the ranks ascend.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
start_session --simulate 128 --ranks-per-node 4000
cat > client.py << 'END'
import random, sys, threading, time
import tgfs

def time_call(label, call):
    start_time = time.monotonic()
    try:
        outcome = "complete" if call().is_complete else "partial"
    except OSError as error:
        outcome = f"error ({error})"
    duration = time.monotonic() - start_time
    print(f"{label}: {'in_time' if duration <= 5.5 else 'late'} {outcome} after {duration:.2f} s", flush=True)

ranks = random.Random(1).sample(range(512000), 25600)
ranks = sorted(ranks[:12800]) + sorted(ranks[12800:]) if sys.argv[1] == "1" else sorted(ranks)
path = f"jobs/sim/@{','.join(sys.argv[2].format(rank) for rank in ranks)}/status"
with tgfs.Session() as reader, tgfs.Session() as writer:
    thread = threading.Thread(target=time_call, args=("read", lambda: reader.read(path, filter="count")))
    thread.start()
    time.sleep(0.5)
    time_call("resume", lambda: writer.write("jobs/sim/@0-3/ctl", "resume"))
    thread.join()
END
for term in '{}' '[{}]'; do
  run_command python3 client.py "$trigger" "$term"
  expect_output '^resume: in_time complete'
  expect_output '^read: in_time complete'
done
