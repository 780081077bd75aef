#!/bin/bash
# Ctrl-C ends `Group.write("stop")` while one node hangs, and the tool then writes `resume`. Each rank that is `ok` in
# the report of that second write runs again.
. "$CASE_COMMON"
trigger=1
start_session --simulate 4
cat > tool.py << 'END'
import contextlib, os, signal, sys, tgfs

signal.signal(signal.SIGALRM, signal.default_int_handler)
with tgfs.Session() as session, session.open("jobs/sim/@all/ctl", os.O_RDWR, timeout="2s") as control:
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    with contextlib.suppress(KeyboardInterrupt, tgfs.WriteError):
        signal.setitimer(signal.ITIMER_REAL, 0.3 * int(sys.argv[1]))
        control.write("stop")
    try:
        resumed_ranks = control.write("resume").members.ok
    except tgfs.WriteError as error:
        resumed_ranks = error.report.members.ok
    except OSError:
        resumed_ranks = tgfs.NameSet()
    classes = session.read("jobs/sim/@all/status", field="state").classes
    print("ok but stopped:", [str(item.members & resumed_ranks) for item in classes
                              if "stopped" in item.text and item.members & resumed_ranks])
END
run_command python3 tool.py $trigger "$(get_daemon_pid sim3)"
expect_output '^ok but stopped: \[\]$'
