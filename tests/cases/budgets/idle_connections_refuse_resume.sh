#!/bin/bash
# Tools leak idle sessions until the front end has no descriptor for another. A new client's `resume` then works, or is
# refused at once with the cause. With trigger=0 they leak 100 sessions.
trigger=1
. "$CASE_COMMON"
(ulimit -n 1024; start_session --simulate 2)
python3 - $((trigger ? 1100 : 100)) << 'END' &
import contextlib, pathlib, resource, signal, sys
import tgfs
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sessions = []
with contextlib.suppress(OSError):
    for _ in range(int(sys.argv[1])):
        sessions.append(tgfs.Session())
pathlib.Path("connected").touch()
signal.pause()
END
wait_until test -e connected
run_tgfs write jobs/sim/@all:timeout=2s/ctl resume
expect_output '^complete|descriptors|connections'
