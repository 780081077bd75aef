#!/bin/bash
# A named group has had 17 writes. A new descriptor writes `stop` while the front end is paused, and the supervisor
# replaces that. The report has the nodes' outcomes, `failed` where the write never arrived. Every member is `unknown`,
# with the cause "later writes have replaced the node's record", although there was no later write. With trigger=0 the
# group has had 16 writes.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2 --ranks-per-node 2
run_tgfs mkdir groups/hang
run_tgfs write groups/hang/select jobs/sim/@all
for ((index = 0; index < 16 + trigger; index++)); do tgfs write groups/hang/@all/ctl resume > /dev/null; done
run_command python3 -c 'import os, signal, sys, tgfs
with tgfs.Session() as session, session.open("groups/hang/@all/ctl", os.O_RDWR, timeout="20s") as control:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        print(control.write("stop"))
    except tgfs.WriteError as error:
        print(error.report, error.report.errors[0].message)' "$(get_daemon_pid front_end)"
expect_output '4 members; (failed|ok): 0-3'
