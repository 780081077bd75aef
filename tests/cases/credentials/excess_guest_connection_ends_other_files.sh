#!/bin/bash
# A guest's program has an open file and a temporary group, and makes a 17th connection. A call beyond a limit is
# refused, and changes nothing, and open files stay open. Instead the 17th connection succeeds, and the gateway drops
# the other 16: the file gives ESTALE, and the `resume` through the group EACCES. With trigger=0 the program makes 16
# connections.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2 --ranks-per-node 2
run_tgfs share --job sim --expires 1h --allow control -o guest.tgfs
expect_status 0
cat > client.py << 'END'
import sys, tgfs
def print_outcome(name, function):
    try:
        print(f"{name}: {function()}")
    except OSError as error:
        print(f"{name}: {error}")
def add_connection():
    sessions.append(tgfs.Session("guest.tgfs"))
    return sessions[-1].list_directory("jobs").names
sessions = [tgfs.Session("guest.tgfs")]
status = sessions[0].open("jobs/sim/@all/status")
with sessions[0].create_group("jobs/sim/@all") as group:
    print_outcome("stop", lambda: sessions[0].write(f"{group}/@all/ctl", "stop"))
    for connection_number in range(2, int(sys.argv[1]) + 1):
        print_outcome(f"connection {connection_number}", add_connection)
    print_outcome("read", status.read)
    print_outcome("resume", lambda: sessions[0].write(f"{group}/@all/ctl", "resume"))
END
run_command python3 client.py $((16 + trigger))
expect_output '^stop: complete'
expect_output '^read: complete'
expect_output '^resume: complete'
