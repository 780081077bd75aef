#!/bin/bash
# A guest has a file open, and reads a scattered set of 100,000 ranks, whose selector has 690 KB. That is within the
# documented limits, and a call beyond a limit would be refused without any other effect. The gateway ends the
# connection, so the open file and every later call give ENOTCONN. With trigger=0 the set has 50,000 ranks.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2 --ranks-per-node 2
run_tgfs share --job sim --expires 1h -o guest.tgfs
expect_status 0
run_command python3 -c 'import random, sys, tgfs
session = tgfs.Session("guest.tgfs")
status = session.open("jobs/sim/@all/status")
ranks = tgfs.NameSet([0, *random.Random(1).sample(range(1000000), int(sys.argv[1]))])
for name, call in (("long", lambda: session.read(f"jobs/sim/@{ranks}/status")), ("open file", status.read)):
    try:
        print(f"{name}: {call()}")
    except OSError as error:
        print(f"{name}: {error}")' $((trigger ? 100000 : 50000))
expect_output '^open file: complete'
