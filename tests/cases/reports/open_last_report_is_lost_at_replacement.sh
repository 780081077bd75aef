#!/bin/bash
# A client has opened results/last and not read it yet, and the front end is replaced. Open files and `results/` survive
# that; only a half-read result may give ESTALE. The first read gives ESTALE. With trigger=0 the client opens the same
# report by its number.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2
run_command python3 -c 'import os, signal, sys, time, tgfs
with tgfs.Session() as session:
    number = session.write("jobs/sim/@all/ctl", "stop").operation
    with session.open_file("results/last" if sys.argv[2] == "1" else f"results/{number}") as report:
        os.kill(int(sys.argv[1]), signal.SIGKILL)
        time.sleep(2)
        print(report.read_bytes().decode())' "$(get_daemon_pid front_end)" "$trigger"
expect_status 0
expect_output '"status": "complete"'
