#!/bin/bash
# The node server and tgfs-leases are killed together, as by the end of their cgroup, while `stop_for 3s` reaches 64
# ranks. Each lease ends at once if the node server dies, so every rank must run again.
. "$CASE_COMMON"
trigger=1
start_job 64 sleep 600
start_session
run_command python3 -c 'import glob, os, signal, sys, threading, time, tgfs
node_server_pid, first_rank_pid, trigger = map(int, sys.argv[1:])
def kill_daemons():
    while open(f"/proc/{first_rank_pid}/stat").read().split()[2] != "T": pass
    if not trigger: time.sleep(1)
    pids = [int(pid) for path in glob.glob(f"/proc/{node_server_pid}/task/*/children") for pid in open(path).read().split()]
    for pid in [*pids, node_server_pid]: os.kill(pid, signal.SIGKILL)
threading.Thread(target=kill_daemons).start()
try: tgfs.Session().write("jobs/job/@all/ctl", "stop_for 3s")
except OSError as error: print(error)' "$(get_daemon_pid login)" "${rank_pids[0]}" "$trigger"
expect_status 0
poll_until 8 has_states 'S+' "${rank_pids[@]}" || fail_case "states 5 s after the expiry: $(get_states "${rank_pids[@]}")"
