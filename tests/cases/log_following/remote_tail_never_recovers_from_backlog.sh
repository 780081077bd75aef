#!/bin/bash
# `tgfs tail -f` follows 32 logs through an ssh link of 4 Mbit/s, and each log gets one burst of 256 KiB, which the link
# can carry in 10 s. Each line is to be printed once. A poll asks for all 32 batches at once, exceeds its timeout, and
# is repeated with the same size, so no line is ever printed again and the link stays saturated. With trigger=0 the same
# lines arrive on four nodes at a time.
# timeout: 120
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0..31}
for node in sim{0..31}; do echo started > "hosts/$node/app.log"; done
start_session --simulate 32 --export "data=$PWD/hosts/{node}"
cat > client_ssh << 'END'
#!/usr/bin/python3
import os, subprocess, sys, time
BYTES_PER_SECOND = 500_000
command = subprocess.Popen(["sh", "-c", sys.argv[-1]], stdout=subprocess.PIPE)
while data := os.read(command.stdout.fileno(), 8192):
    sys.stdout.buffer.write(data)
    sys.stdout.buffer.flush()
    time.sleep(len(data) / BYTES_PER_SECOND)
END
chmod +x client_ssh
TGFS_SSH_COMMAND=$PWD/client_ssh tgfs --connect "ssh://login$TGFS_SESSION" tail -f data/app.log > lines 2> errors &
wait_until has_lines 1 lines
python3 - "$trigger" << 'END'
import os, sys, time
for index in range(32):
    with open(f"hosts/sim{index}/app.log", "a") as log:
        log.write("".join(os.urandom(63).hex() + "\n" for _ in range(2000)))
    if sys.argv[1] == "0" and index % 4 == 3:
        time.sleep(2)
END
poll_until 60 has_lines 64001 lines || fail_case "after 60 s, $(wc -l < lines) of 64001 lines: $(cat errors)"
