#!/bin/bash
# The node server is paused at random instants while clients read spinning ranks. Within 2 s of each pause, no thread of a
# rank is still in a tracing stop. With trigger=0 the node server resumes before the check.
. "$CASE_COMMON"
trigger=1
compile_c program -g <<< 'int main(void) { static int needs_stop __attribute__((used)); for (;;); }'
start_job 3 ./program
start_session
cat > client.py << 'END'
import contextlib, os, random, signal, sys, time, tgfs
trigger, server_pid, *rank_pids = map(int, sys.argv[1:])

def list_stopped_pids():
    return [pid for pid in rank_pids if open(f"/proc/{pid}/stat").read().split()[2] == "t"]

for file_name in ("variables", "status", "variables"):
    if os.fork() == 0:
        session = tgfs.Session()
        while True:
            with contextlib.suppress(OSError):
                session.read("jobs/job/@all/" + file_name)
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    time.sleep(random.uniform(0.001, 0.005))
    os.kill(server_pid, signal.SIGSTOP)
    time.sleep(0.001)
    if not trigger:
        os.kill(server_pid, signal.SIGCONT)
    stopped_pids, resume_deadline = set(rank_pids), time.monotonic() + 2
    while (stopped_pids := stopped_pids & set(list_stopped_pids())) and time.monotonic() < resume_deadline:
        time.sleep(0.005)
    if stopped_pids:
        sys.exit(f"still stopped after 2 s: {stopped_pids}")
    os.kill(server_pid, signal.SIGCONT)
END
run_command python3 client.py $trigger "$(get_daemon_pid login)" "${rank_pids[@]}"
expect_status 0
