#!/bin/bash
# Only the first write of an O_TRUNC descriptor replaces a file, also if another node has died.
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
