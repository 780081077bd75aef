#!/bin/bash
# A client has groups/hang/members open. Another one removes the group and makes a new one of that name, and then the
# front end is replaced. An open file keeps its group after `rmdir` and through a replacement, or fails, but never
# changes silently. The descriptor now lists the other group's members. With trigger=0 the front end stays.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2 --ranks-per-node 2
cat > client.py << 'END'
import os, signal, sys, time, tgfs
def create_group(ranks):
    with tgfs.Session() as session:
        session.mkdir("groups/hang")
        session.write_bytes("groups/hang/select", f"jobs/sim/@{ranks}\n")
create_group("0-1")
with tgfs.Session() as session, session.open_file("groups/hang/members") as members:
    print("before:", members.read_bytes().decode(), end="")
    tgfs.Session().rmdir("groups/hang")
    create_group("2-3")
    if sys.argv[2] == "1":
        os.kill(int(sys.argv[1]), signal.SIGKILL)
        time.sleep(2)
    try:
        print("after:", members.read_bytes().decode(), end="")
    except OSError as error:
        print("after: error", error)
END
run_command python3 client.py "$(get_daemon_pid front_end)" "$trigger"
expect_output '^after: (0-1$|error)'
