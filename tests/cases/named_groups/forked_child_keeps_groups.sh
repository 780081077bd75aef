#!/bin/bash
# A Python tool starts a `multiprocessing` worker, which inherits the session's socket and never uses it.
# Session.close() only closes the parent's descriptor, so the temporary group stays until the worker exits.
# expected_failure: strict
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
