#!/bin/bash
# The death of a client releases its temporary groups, also while a forked worker, which never uses tgfs, has the socket.
. "$CASE_COMMON"
trigger=1
start_session --simulate 2
run_command python3 - $trigger << 'END'
import multiprocessing, os, signal, sys, tgfs, time
with tgfs.Session() as session, session.create_group("jobs/sim/@all"):
    if sys.argv[1] == "1": multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,)).start()
    os.kill(os.getpid(), signal.SIGKILL)
END
has_no_groups() { [[ -z $(tgfs ls groups 2>&1) ]]; }
poll_until 20 has_no_groups || fail_case "the killed client's group remains"
