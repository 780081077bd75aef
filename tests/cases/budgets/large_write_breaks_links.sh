#!/bin/bash
# The send buffers are smaller than a write of 512 KiB, as on any new connection of a real network. A write to 8 healthy
# nodes breaks no link, so it needs no retry. Without the trigger, the buffers are large enough for it.
# user: root
. "$CASE_COMMON"
trigger=1
buffer_bytes=$((trigger ? 65536 : 4194304))
echo "4096 $buffer_bytes $buffer_bytes" > /proc/sys/net/ipv4/tcp_wmem
ip link set lo mtu 1500
mkdir -p data/sim{0..7}
start_session --simulate 8 --export "data=$PWD/data/{node}:rw"
mapfile -t node_pids < <(for index in {0..7}; do get_daemon_pid "sim$index"; done)
run_command python3 - "${node_pids[@]}" << 'END'
import os, signal, sys, tgfs, threading
def signal_nodes(number):
    for pid in sys.argv[1:]: os.kill(int(pid), number)
session = tgfs.Session()
group = session.open("nodes/@all/files/data/file", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
signal_nodes(signal.SIGSTOP)  # For 50 ms, which stands for the network's delay.
threading.Timer(0.05, signal_nodes, [signal.SIGCONT]).start()
print(group.write(os.urandom(500_000)))
END
expect_output '^complete'
run_tgfs status
expect_output 'front_end_retries: 0$'
