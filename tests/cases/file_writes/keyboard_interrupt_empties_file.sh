#!/bin/bash
# Ctrl-C during Session.write leaves the old file or the whole new one.
. "$CASE_COMMON"
trigger=1
mkdir -p /dev/shm/export
echo old > /dev/shm/export/file
start_session --simulate 1 --export data=/dev/shm/export:rw
cat > client.py << 'END'
import os, random, signal, sys, time, tgfs
# SIGTERM ends the program at the same random instants, without an exception.
signal_number = signal.SIGINT if sys.argv[1] == "1" else signal.SIGTERM
deadline = time.monotonic() + 30
for attempt in range(1, 501):
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            signal.signal(signal.SIGINT, signal.default_int_handler)
            session, data = tgfs.Session(), b"x" * 500_000
            os.write(writer, b"1")
            for _ in range(10_000):
                session.write("nodes/@all/files/data/file", data)
        finally:
            os._exit(0)
    os.close(writer)
    assert os.read(reader, 1), "the child did not connect"
    os.close(reader)
    time.sleep(random.uniform(0.005, 0.02))
    os.kill(pid, signal_number)
    os.waitpid(pid, 0)
    if os.path.getsize("/dev/shm/export/file") == 0:
        sys.exit(f"the file is empty after signal {attempt}")
    if time.monotonic() > deadline:
        break
print(attempt, "signals")
END
run_command python3 client.py "$trigger"
expect_status 0
