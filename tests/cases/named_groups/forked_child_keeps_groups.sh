#!/bin/bash
# Session.close releases temporary groups, also while a forked child has the socket.
. "$CASE_COMMON"
trigger=1
start_session --simulate 2
run_command python3 - "$trigger" << 'END'
import contextlib, multiprocessing, sys, tgfs, time
session = tgfs.Session()
with contextlib.suppress(ValueError), session.create_group("jobs/sim/@all"):
    if sys.argv[1] == "1": multiprocessing.get_context("fork").Process(target=time.sleep, args=(30,), daemon=True).start()
    session.close()
time.sleep(3)
with tgfs.Session() as other_session: print("group_count:", len(other_session.list_directory("groups").entries))
END
expect_output '^group_count: 0$'
