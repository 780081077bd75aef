#!/bin/bash
# One client's write fails no operation of another client. A node server pauses during a client's write with a `timeout`
# of 30 s, and that client is killed, as by Ctrl-C. For up to 10 s, the front end then sends no write of any exported
# file to any node. So another client's write of another file fails, although its only node is healthy.
. "$CASE_COMMON"
trigger=1

mkdir -p data/sim{0..3}
touch data/sim{0..3}/{first,second}
start_session --simulate 4 --ranks-per-node 1 --export "data=$PWD/data/{node}:rw"
python3 - "$(get_daemon_pid sim3)" << 'END' &
import os, signal, sys, tgfs
file = tgfs.Session().open("nodes/@all/files/data/first", os.O_RDWR | os.O_TRUNC, timeout="30s")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
file.write("first\n")
END
writer_pid=$!
wait_until test -s data/sim0/first
((!trigger)) || kill -KILL "$writer_pid"
run_tgfs write nodes/@sim0/files/data/second second
expect_status 0
