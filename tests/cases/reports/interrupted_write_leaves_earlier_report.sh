#!/bin/bash
# `results/last` is the latest write of the reader's process session, or an error. A `stop` has reached three nodes and
# awaits a paused one when its client is killed, as by Ctrl-C or `timeout`. Until the write's deadline, `results/last`
# is the `complete` report of the earlier `resume`.
. "$CASE_COMMON"
trigger=1

start_session --simulate 4 --ranks-per-node 1
run_tgfs write jobs/sim/@all/ctl resume
expect_output '^complete'
python3 - "$(get_daemon_pid sim3)" << 'END' &
import os, signal, sys, tgfs
file = tgfs.Session().open("jobs/sim/@all/ctl", os.O_RDWR, timeout="10s")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
file.write("stop\n")
END
writer_pid=$!
is_rank_stopped() { tgfs read jobs/sim/@0/status | grep -q 'state: stopped'; }
wait_until is_rank_stopped
((!trigger)) || kill -KILL "$writer_pid"
wait "$writer_pid" || true
run_tgfs read results/last
reject_output '^complete'
