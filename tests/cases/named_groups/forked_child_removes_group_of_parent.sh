#!/bin/bash
# A forked child that makes no tgfs call and leaves with sys.exit must not remove its parent's temporary named group.
# Sessions and files already check the owner's PID; the context manager of Session.create_group does not.
. "$CASE_COMMON"
trigger=1  # 0: the child leaves with os._exit.

start_session --simulate 2
cat > tool.py << 'END'
import os, sys, tgfs
with tgfs.Session() as session, session.create_group("jobs/sim/@all") as group:
    session.write(f"{group}/@all/ctl", "stop")
    if os.fork() == 0:
        sys.exit(0) if sys.argv[1] == "1" else os._exit(0)
    os.wait()
    print(session.write(f"{group}/@all/ctl", "resume"))
END
run_command python3 tool.py $trigger
expect_status 0
