#!/bin/bash
# A write that has returned never takes effect after a later write did, so a confirmed replacement stays. The only fault
# is a pause of the front end for about 0.7 s during a write of 1 MB to `> GROUP` on the mount. That write fails with
# ETIMEDOUT, and its close with EIO. Only then does the client open the group again and replace it with a short text,
# which succeeds. The front end goes on with the first write, whose bytes end up in the files, behind or over that text.
# user: root
. "$CASE_COMMON"
trigger=1

mkdir -p /dev/shm/data/sim{0..31}
touch /dev/shm/data/sim{0..31}/config
start_mounted_session --simulate 32 --ranks-per-node 1 --export 'data=/dev/shm/data/{node}:rw'
cat > client.py << 'END'
import contextlib, os, pathlib, signal, sys, threading, time
front_end_pid, trigger = map(int, sys.argv[1:])
corrupt_count = 0
for pause_ms in [1, 2, 3, 4, 5, 6, 8, 10] * 3:
    first = os.open("mnt/nodes/@all:timeout=400ms/files/data/config", os.O_WRONLY | os.O_TRUNC)
    if trigger:
        threading.Timer(pause_ms / 1000, os.kill, (front_end_pid, signal.SIGSTOP)).start()
    with contextlib.suppress(OSError):
        os.write(first, b"old\n" * 250000)
    with contextlib.suppress(OSError):
        os.close(first)
    threading.Timer(0.05, os.kill, (front_end_pid, signal.SIGCONT)).start()
    try:
        pathlib.Path("mnt/nodes/@all/files/data/config").write_text("new\n")
    except OSError:
        continue
    time.sleep(0.25)
    contents = [file.read_bytes() for file in pathlib.Path("/dev/shm/data").glob("*/config")]
    corrupt_count = sum(content != b"new\n" for content in contents)
    print(f"pause after {pause_ms} ms: sizes and prefixes:", {(len(content), content[:8]) for content in contents})
    if corrupt_count:
        break
print("corrupt files:", corrupt_count)
END
run_command python3 client.py "$(get_daemon_pid front_end)" "$trigger"
expect_output '^pause after'
expect_equal 'last line' 'corrupt files: 0' "$(tail -1 <<< "$output")"
