#!/bin/bash
# A guest has `ctl` and `status` open, and the owner revokes the credential. Its open files then fail with EKEYREJECTED.
# A `stop`, which reaches nobody, raises WriteError with every member `unknown`, and all later calls give ENOTCONN, so
# the program never learns the cause. With trigger=0 its only call is a read.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2
run_tgfs share --job sim --expires 1h --allow control --name colleague -o guest.tgfs
expect_status 0
cat > client.py << 'END'
import errno, os, subprocess, sys, time, tgfs
session = tgfs.Session("guest.tgfs")
control, status = session.open("jobs/sim/@all/ctl", os.O_RDWR), session.open("jobs/sim/@all/status")
subprocess.run(["tgfs", "share", "--revoke", "colleague"], check=True)
time.sleep(2)
for call in [lambda: control.write("stop")] * int(sys.argv[1]) + [status.read]:
    try:
        print("success", call())
    except OSError as error:
        print(errno.errorcode[error.errno], error)
END
run_command python3 client.py "$trigger"
expect_equal "calls without EKEYREJECTED in <$output>" 0 "$(grep -vc '^EKEYREJECTED' <<< "$output" || true)"
