#!/bin/bash
# A library appends four bytes to one exported file while the front end is paused, and the supervisor replaces that. The
# report has the node's outcome, `failed` where the write never arrived. The node says so, but the client reports "the
# outcome is unknown", and adds an `unknown` report as `results/last`. With trigger=0 the path has a selector for the
# same file.
trigger=1
. "$CASE_COMMON"
mkdir data
: > data/log
start_session --simulate 1 --export "data=$PWD/data:rw"
node=@sim0
if ((trigger)); then node=sim0; fi
run_command python3 -c 'import os, signal, sys, tgfs
with tgfs.Session() as session, session.open_file(sys.argv[2], os.O_RDWR | os.O_APPEND) as file:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        file.write_bytes(b"one\n")
    except OSError as error:
        print(error)
    print(session.read_bytes("results/last").decode())' "$(get_daemon_pid front_end)" "nodes/$node/files/data/log"
expect_output '^(complete: 1 of 1 members ok|partial: 0 of 1 members ok, 1 failed)'
