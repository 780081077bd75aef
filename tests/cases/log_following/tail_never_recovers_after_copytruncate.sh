#!/bin/bash
# On 150 nodes, a job writes `> app.log`, and logrotate's copytruncate empties each log, so the next line follows a hole
# of 300 KB. `tgfs tail -f` is to print each line through truncation. In JSON, the batches of NUL bytes exceed the front
# end's budget, and the same poll is repeated forever, so no node's line is printed again, not even that of a node
# without a hole. With trigger=0 the job writes `>> app.log`, which leaves no hole.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0..150}
start_session --simulate 151 --export "data=$PWD/hosts/{node}"
cat > job.py << 'END'
import os, sys, time
flags = os.O_WRONLY | os.O_CREAT | (0 if sys.argv[1] == "1" else os.O_APPEND)
logs = [os.open(f"hosts/sim{index}/app.log", flags) for index in range(151)]
for log in logs:
    os.write(log, b"step\n" * 60_000)
open("ready", "w").close()
while not os.path.exists("following"):
    time.sleep(0.05)
for index in range(150):
    os.truncate(f"hosts/sim{index}/app.log", 0)
for index, log in enumerate(logs[:150]):
    os.write(log, b"node %d after rotation\n" % index)
time.sleep(3)
os.write(logs[150], b"node 150 after rotation\n")
END
python3 job.py "$trigger" &
wait_until test -e ready
tgfs tail -n 1 -f data/app.log 2> errors | grep -Eao --line-buffered '(step|after rotation)$' > lines &
wait_until has_lines 1 lines
touch following
has_later_lines() { (($(grep -c after lines) == 151)); }
poll_until 40 has_later_lines || fail_case "after 40 s, $(grep -c after lines || true) of 151 lines: $(cat errors)"
