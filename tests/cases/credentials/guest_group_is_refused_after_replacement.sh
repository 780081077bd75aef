#!/bin/bash
# A guest with `--allow control` stops ranks through a temporary group, and the front end crashes and is replaced. Named
# groups survive a replacement, so the `resume` through the group must work, and the group must end with its connection.
# The guest gets EACCES for its own group, the ranks stay stopped, and the group stays after the guest's exit. With
# trigger=0 the owner runs the same program.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2 --ranks-per-node 2
run_tgfs share --job sim --expires 1h --allow control -o guest.tgfs
expect_status 0
address=$TGFS_SESSION
if ((trigger)); then address=$PWD/guest.tgfs; fi
cat > client.py << 'END'
import os, signal, subprocess, sys, tgfs
with tgfs.Session(sys.argv[1]) as session, session.create_group("jobs/sim/@all") as group:
    print("stop:", session.write(f"{group}/@all/ctl", "stop"))
    os.kill(int(sys.argv[2]), signal.SIGKILL)
    subprocess.run(["sh", "-c", "sleep 1; tgfs status --wait 20s > /dev/null"], check=True)
    try:
        print("resume:", session.write(f"{group}/@all/ctl", "resume"))
    except OSError as error:
        print("resume:", error)
END
run_command python3 client.py "$address" "$(get_daemon_pid front_end)"
expect_output '^stop: complete'
expect_output '^resume: complete'
has_no_group() { [[ -z $(tgfs ls groups) ]]; }
poll_until 5 has_no_group || fail_case "expected no group after the client's exit, got $(tgfs ls groups)"
