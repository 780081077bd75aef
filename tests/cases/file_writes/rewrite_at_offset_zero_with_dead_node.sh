#!/bin/bash
# A library client opens a group with O_TRUNC, writes a body, and then fills in the header at offset 0. If one node has
# died since the open, the second write replaces the files of the healthy nodes again, which lose the body that they had
# confirmed. Expected: only the first write replaces a file (docs/files.md, Writes).
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..3}
start_session --simulate 4 --export 'data=hosts/{node}:rw'
cat > client.py << 'END'
import os, signal, sys, time, tgfs
with tgfs.Session() as session:
    with session.open("nodes/@all/files/data/file", os.O_RDWR | os.O_CREAT | os.O_TRUNC) as group:
        if sys.argv[1] == "1":
            os.kill(int(sys.argv[2]), signal.SIGKILL)
            time.sleep(0.5)
        for offset, data in (0, "count=?\n"), (8, "record 1\nrecord 2\n"), (0, "count=2\n"):
            try:
                report = group.write(data, offset)
            except tgfs.WriteError as error:
                report = error.report
            print(report)
            assert "sim0" in report.members.ok
END
run_command python3 client.py "$trigger" "$(get_daemon_pid sim3)"
expect_status 0
expect_equal 'content on sim0' 'count=2|record 1|record 2' "$(paste -sd'|' hosts/sim0/file)"
