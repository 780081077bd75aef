#!/bin/bash
# The relays of 800 nodes crash, as with the host that has them, and a client writes 512 KiB to every node. The write is
# complete, and the front end stays below 256 MiB although it has a link to each node.
# exclusive: yes
. "$CASE_COMMON"
trigger=1
mkdir -p data/sim{0..799}
start_session --simulate 800 --ranks-per-node 1 --export "data=$PWD/data/{node}:rw"
front_end_pid=$(get_daemon_pid front_end)
mapfile -t relay_pids < <(tgfs topology --format json |
  python3 -c 'import json, sys; print(*(daemon["pid"] for daemon in json.load(sys.stdin) if daemon["role"] == "relay"), sep="\n")')
python3 - "$trigger" "${relay_pids[@]}" > report << 'END'
import os, signal, sys, tgfs
with tgfs.Session() as session:
    group = session.open("nodes/@all/files/data/file", os.O_RDWR | os.O_CREAT, timeout="30s")
    for pid in sys.argv[2:] * int(sys.argv[1]):
        os.kill(int(pid), signal.SIGKILL)
    try:
        print(group.write(b"x" * (512 << 10)))
    except tgfs.WriteError as error:
        print(error.report)
END
run_command cat report
expect_at_most 'peak memory of the front end in MiB' 256 "$(get_memory_mib "$front_end_pid" VmHWM)"
expect_output '^complete'
