#!/bin/bash
# The death of a client releases its temporary groups, also while a forked worker, which never uses tgfs, has the socket.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_session --simulate 2
run_command python3 - $trigger << 'END'
import multiprocessing, os, signal, sys, tgfs, time
with tgfs.Session() as session, session.create_group("jobs/sim/@all"):
    if sys.argv[1] == "1": multiprocessing.get_context("fork").Process(target=time.sleep, args=(30,)).start()
    os.kill(os.getpid(), signal.SIGKILL)
END
sleep 3
run_tgfs ls groups
expect_equal 'groups' '' "$output"
