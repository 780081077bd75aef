#!/bin/bash
# Another client's results fill the front end's budget for three seconds. `tgfs tail -f` lags, and prints every line.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..7}
for node in sim{0..7}; do echo start > hosts/$node/log; done
seq 200000 > hosts/sim0/output
start_session --simulate 8 --export 'data=hosts/{node}'
tgfs tail -f --interval 100ms data/log > lines 2> diagnostics &
wait_until grep -q start lines
python3 -c 'import sys, time, tgfs
session, files = tgfs.Session(), []
for length in (1_000_000, 100_000) if sys.argv[1] == "1" else ():
    try:
        for _ in range(300):
            files.append(session.open_file(f"nodes/@all:length={length}/files/data/output"))
            files[-1].read_bytes()
    except OSError as error:
        print(len(files), "open files:", error)
for node in range(8):
    with open(f"hosts/sim{node}/log", "a") as log:
        log.write("".join(f"node {node} step {step}\n" for step in range(10_000)))
time.sleep(3)' "$trigger"
poll_until 10 has_lines 80001 lines || fail_case "expected 80001 lines, got $(wc -l < lines): $(cat diagnostics)"
