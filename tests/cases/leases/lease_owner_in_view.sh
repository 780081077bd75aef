#!/bin/bash
# Through a view too, and for a simulated rank too, the `release` of a client whose lease has expired does not end
# another client's lease, and the `release` of the last unexpired lease resumes the rank.
. "$CASE_COMMON"
printf '[views.debug]\nsubtree = "jobs/job"\n' > views.toml
cat > workload.json << 'END'
{"node_count": 1, "jobs": [{"name": "job", "rank_count": 1, "placement": "block", "stacks": [{"ranks": "0", "frames": ["main"]}]}]}
END
start_job 1 sleep 600
wait_until_idle
for options in '' '--workload workload.json'; do
  # shellcheck disable=SC2086
  start_session --views views.toml $options
  run_command python3 - << 'END'
import contextlib, os, sys, tgfs, time
path = "views/debug/@all/ctl"
with tgfs.Session() as session, session.open(path, os.O_RDWR) as first, session.open(path, os.O_RDWR) as second:
    first.write("stop_for 1s")
    second.write("stop_for 1h")
    time.sleep(2)
    with contextlib.suppress(tgfs.WriteError): first.write("release")
    print("first:", "state: stopped" in session.read_bytes("jobs/job/0/status").decode(), flush=True)
    second.write("release")
    print("second:", "state: stopped" in session.read_bytes("jobs/job/0/status").decode())
END
  expect_output '^first: True'
  expect_output '^second: False'
  run_tgfs down
done
