#!/bin/bash
# A `stop` times out, because the front end is paused while it waits for a paused node. The next Group.write("resume") must
# not present the report of the `stop` as its own: each rank that it lists as `ok` runs. With trigger=0 the front end is not paused.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2 --ranks-per-node 1
run_command python3 - $trigger "$(get_daemon_pid sim1)" "$(get_daemon_pid front_end)" << 'END'
import contextlib, errno, os, signal, sys, tgfs, threading
trigger, node_pid, front_end_pid = map(int, sys.argv[1:])
group = tgfs.Session().open("jobs/sim/@all/ctl", os.O_RDWR, timeout="2s")
status_file = tgfs.Session().open_file("jobs/sim/@0/status")
def is_rank_stopped(): return b"state: stopped" in status_file.read_bytes()
def stop_ranks():
    with contextlib.suppress(OSError): group.write("stop")
os.kill(node_pid, signal.SIGSTOP)
while ") T" not in open(f"/proc/{node_pid}/stat").read(): pass
thread = threading.Thread(target=stop_ranks)
thread.start()
while thread.is_alive() and not is_rank_stopped(): pass
if trigger: os.kill(front_end_pid, signal.SIGSTOP)
thread.join()
os.kill(front_end_pid, signal.SIGCONT)
try:
    report = group.write("resume")
except tgfs.WriteError as error:
    report = error.report
except OSError as error:
    sys.exit(error.errno != errno.ENOTCONN)
print(f"{report}\nis_ok={0 in report.members.ok} is_stopped={is_rank_stopped()}")
END
expect_status 0
reject_output 'is_ok=True is_stopped=True'
