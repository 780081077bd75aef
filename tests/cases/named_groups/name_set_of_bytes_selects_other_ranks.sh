#!/bin/bash
# A Python tool reads a named group's `members` with read_bytes, the only call for that file, and makes a NameSet of it.
# The constructor takes the bytes b"0-3\n" for the ranks 10, 45, 48 and 51, and the write stops those with a complete
# report. Either the right set or a TypeError is correct. With trigger=0 the bytes are decoded first.
trigger=1
. "$CASE_COMMON"
start_session --simulate 2
cat > client.py << 'END'
import sys, tgfs
with tgfs.Session() as session, session.create_group("jobs/sim/@0-3") as group:
    members = session.read_bytes(f"{group}/members")
    try:
        ranks = tgfs.NameSet(members if sys.argv[1] == "1" else members.decode().strip())
    except TypeError:
        ranks = tgfs.NameSet(members.decode().strip())
    print(session.write(f"jobs/sim/@{ranks}/ctl", "stop"))
END
run_command python3 client.py "$trigger"
expect_output 'ok: 0-3$'
