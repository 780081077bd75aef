#!/bin/bash
# A write times out at a paused front end, and its successor stores the `unknown` report under the current time in
# microseconds. The successor's operation numbers start at its start time, and so reach that number later. No number is
# reused, and results/NUMBER and results/last have the write's own report. For the later, complete write both give the
# old `unknown` report. With trigger=0 the first write outlasts the replacement.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 1
cat > client.py << 'END'
import os, signal, sys, time, tgfs
session = tgfs.Session()
control = session.open("jobs/sim/@all/ctl", os.O_RDWR, timeout="1s" if sys.argv[2] == "1" else "20s")
status = session.open("jobs/sim/@all/status", timeout="20s")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
try:
    control.write("stop")
except tgfs.WriteError as error:
    print("first write:", error.report)
operation = status.read().operation
first_number = max(int(name) for name in session.list_directory("results").names if name != "last")
print("operations up to its number:", first_number - operation)
deadline = time.monotonic() + 35
while operation < first_number - 20 and time.monotonic() < deadline:
    operation = status.read().operation
for _ in range(40):
    report = control.write("resume")
    for name in (report.operation, "last"):
        text = session.read_bytes(f"results/{name}").decode()
        if f'"operation": {report.operation},' not in text:
            print(f"wrong report: the write was <{report}>, and results/{name} has", " ".join(text.split())[:160])
END
run_command python3 client.py "$(get_daemon_pid front_end)" "$trigger"
expect_status 0
reject_output '^wrong report'
