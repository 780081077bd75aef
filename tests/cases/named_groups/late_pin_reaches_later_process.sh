#!/bin/bash
# A node server is paused while a rank's `ctl` is opened through a named group of nodes. After the open has returned, the
# rank exits and a new process takes its number. A write on the old descriptor must not stop the new process.
# Without the trigger, the pause starts after the open.
. "$CASE_COMMON"
trigger=1
start_rank 0 1 sleep 600
wait_until_idle
start_session
run_tgfs mkdir groups/hosts
run_tgfs write groups/hosts/select nodes/@all
run_command python3 - "$trigger" "$(get_daemon_pid login)" "${rank_pids[0]}" << 'END'
import os, signal, subprocess, sys, tgfs, time
trigger, node_pid, rank_pid = map(int, sys.argv[1:])
if trigger: os.kill(node_pid, signal.SIGSTOP)
group = tgfs.Session().open("groups/hosts/@all/jobs/job/0/ctl", os.O_RDWR, timeout="1s")
os.kill(node_pid, signal.SIGSTOP)
os.kill(rank_pid, signal.SIGKILL)
later = subprocess.Popen(["sleep", "600"], env=dict(os.environ, PMI_JOBID="job", PMI_RANK="0", PMI_SIZE="1"))
time.sleep(0.3)
os.kill(node_pid, signal.SIGCONT)
time.sleep(2)
try: print(group.write("stop"))
except tgfs.WriteError as error: print(error.report.errors)
print("state of the later process:", open(f"/proc/{later.pid}/stat").read().split()[2])
END
expect_output 'later process: S'
