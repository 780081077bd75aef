#!/bin/bash
# After Ctrl-C in Group.write, Group.read returns a fresh result, never the write's report. KeyboardInterrupt is raised at each
# function call of `_files.py` in turn. With trigger=0 it is never raised.
. "$CASE_COMMON"
trigger=1
start_session --simulate 1
run_command python3 - $trigger << 'END'
import contextlib, itertools, os, sys, tgfs
group = tgfs.Session().open("jobs/sim/@0/ctl", os.O_RDWR, timeout="30s")
for interrupted_index in range(12):
    indexes = itertools.count()
    def interrupt_call(frame, event, argument):
        if frame.f_code.co_filename.endswith("_files.py") and next(indexes) == interrupted_index and int(sys.argv[1]):
            raise KeyboardInterrupt
    with contextlib.suppress(KeyboardInterrupt):
        sys.settrace(interrupt_call)
        group.write("resume")
    sys.settrace(None)
    assert group.read().filter is not None, f"read returned a report after an interrupt of call {interrupted_index}"
END
expect_status 0
