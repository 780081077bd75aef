#!/bin/bash
# A complete append after an `unknown` upload, as of `tgfs cp`, is in the file that has the name.
. "$CASE_COMMON"
trigger=1

mkdir data
echo old > data/file
start_session --export "data=$PWD/data:rw"
node_server_pid=$(get_daemon_pid login)

run_command python3 - "$node_server_pid" "$trigger" << 'END'
import os, signal, sys, tgfs
node_server_pid, trigger = map(int, sys.argv[1:])
with tgfs.Session() as session:
    with session.open("nodes/@all/upload/data/file", os.O_RDWR, timeout="300ms") as group:
        if trigger:
            os.kill(node_server_pid, signal.SIGSTOP)
        try:
            print(group.write("200000\n" + "new\n" * 50000))
        except tgfs.WriteError as error:
            print(error.report)
END
(sleep 0.3; kill -CONT "$node_server_pid") &
run_tgfs write --append nodes/@all/files/data/file appended
wait
sleep 1
uniq -c data/file
((exit_status != 0)) || expect_equal 'last line after a complete append' appended "$(tail -1 data/file)"
