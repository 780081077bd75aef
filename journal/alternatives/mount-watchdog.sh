#!/bin/bash
# A prototype, in the form of a case: a second process shares the front end's /dev/fuse, and fails every request with ETIMEDOUT
# once the front end has been stopped for 5 s. It prints what each client sees. With trigger=0 there is no such process.
# user: root
# shellcheck source=/dev/null
. "$CASE_COMMON"
trigger=1
echo '{"node_count": 1, "jobs": [{"name": "job", "rank_count": 2, "placement": "block",
  "stacks": [{"ranks": "0-1", "frames": ["main"]}], "delays": [{"ranks": "1", "delay_ms": 3000}]}]}' > workload.json
start_mounted_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
((!trigger)) || python3 - "$front_end_pid" << 'END' &
import contextlib, ctypes, errno, os, struct, sys, time
pid = int(sys.argv[1])
number = next(int(name) for name in os.listdir(f"/proc/{pid}/fd") if os.readlink(f"/proc/{pid}/fd/{name}") == "/dev/fuse")
device = ctypes.CDLL(None).syscall(438, os.pidfd_open(pid), number, 0)  # pidfd_getfd
running_time = time.monotonic()
while True:
    time.sleep(0.01)
    if ") T" not in open(f"/proc/{pid}/stat").read(): running_time = time.monotonic()
    if time.monotonic() - running_time < 5: continue
    with contextlib.suppress(OSError):
        unique = struct.unpack_from("8xQ", os.read(device, 2 << 20))[0]
        os.write(device, struct.pack("IiQ", 16, -errno.ETIMEDOUT, unique))
END
measure_call() {
  local start_time_ms
  start_time_ms=$(get_time_ms)
  echo "$1: $(bash -c "$2" 2>&1 | head -1) after $(($(get_time_ms) - start_time_ms)) ms"
}
measure_call 'write in progress' 'echo stop > mnt/jobs/job/@1/ctl' &
sleep 1
kill -STOP "$front_end_pid"
measure_call 'timeout=1s' 'cat mnt/jobs/job/@0:timeout=1s/status' &
measure_call 'timeout=60s' 'cat mnt/jobs/job/@0:timeout=60s/status' &
sleep 10
kill -CONT "$front_end_pid"
sleep 1
