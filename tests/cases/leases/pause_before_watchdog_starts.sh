#!/bin/bash
# The node server is paused as soon as `stop_for 200ms` has stopped a first rank. Every rank runs again within 3 s, while the
# server is still paused. With trigger=0 the pause begins after the write has returned.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;) pause(); }'
start_job 8 ./program
start_session
cat > client.py << 'END'
import os, signal, sys, time, tgfs
trigger, server_pid, *rank_pids = map(int, sys.argv[1:])
stat_descriptors = [os.open(f"/proc/{pid}/stat", os.O_RDONLY) for pid in rank_pids]

def count_stopped_ranks():
    return sum(b") T " in os.pread(descriptor, 64, 0) for descriptor in stat_descriptors)

deadline = time.monotonic() + 25
while time.monotonic() < deadline:
    if (writer_pid := os.fork()) == 0:
        try: tgfs.Session().write("jobs/job/@all/ctl", "stop_for 200ms")
        finally: os._exit(0)
    while not count_stopped_ranks() and time.monotonic() < deadline:
        pass
    if not trigger:
        time.sleep(0.1)
    os.kill(server_pid, signal.SIGSTOP)
    resume_deadline = time.monotonic() + 3
    time.sleep(0.01)
    while count_stopped_ranks() and time.monotonic() < resume_deadline:
        time.sleep(0.01)
    if stopped_count := count_stopped_ranks():
        sys.exit(f"{stopped_count} ranks are stopped after 3 s")
    os.kill(server_pid, signal.SIGCONT)
    os.waitpid(writer_pid, 0)
    time.sleep(0.3)
END
run_command python3 client.py $trigger "$(get_daemon_pid login)" "${rank_pids[@]}"
expect_status 0
