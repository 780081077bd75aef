#!/bin/bash
# On the mount, `stop_for` through a view is partial because rank 1 has exited. After the report was read, `release` on
# the same descriptor is `ok` for rank 0, so rank 0 runs again.
# user: root
. "$CASE_COMMON"
trigger=1
start_rank 0 2 sleep 600
wait_until_idle
printf '[views.ranks]\nsubtree = "jobs/job"\n' > views.toml
start_mounted_session --views views.toml
directory=jobs/job
((!trigger)) || directory=views/ranks
run_command python3 - "mnt/$directory/@all:format=json/ctl" << 'END'
import contextlib, json, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
for command in (b"stop_for 1h", b"release"):
    with contextlib.suppress(OSError): os.write(descriptor, command)
    report = b"".join(iter(lambda: os.read(descriptor, 65536), b""))
    print(command.decode(), "ok:", json.loads(report)["members"]["ok"])
END
expect_output '^release ok: 0$'
poll_until 2 has_states S "${rank_pids[0]}" || fail_case 'rank 0 is still stopped after its only lease was released'
