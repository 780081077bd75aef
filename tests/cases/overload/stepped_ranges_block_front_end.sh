#!/bin/bash
# A selector may have 2,097,152 names in ranges with a step, each call returns within its timeout, and one client fails
# no operation of another. A client selects the ranks of 8,000 of the 16,000 hosts of a cyclic placement: 8,000 ranges
# such as 7-511999/16000, with 256,000 names. A front end that tests each rank against each range in its
# event loop gives no answer to another client's `resume`. With trigger=0 the selector lists the same ranks without
# steps.
# exclusive: yes
# timeout: 200
trigger=1
. "$CASE_COMMON"
start_session --simulate 64 --ranks-per-node 8000
run_tgfs write jobs/sim/@all/ctl stop
expect_status 0
cat > client.py << 'END'
import pathlib, sys, time, tgfs
if sys.argv[1] == "1":
    selector = ",".join(f"{host}-511999%2F16000" for host in range(0, 16000, 2))
else:
    selector = ",".join(map(str, range(0, 512000, 2)))
session = tgfs.Session()
pathlib.Path("started").touch()
start_time = time.monotonic()
try:
    print(session.read_bytes(f"jobs/sim/@{selector}:filter=count/status").decode().splitlines()[0])
except OSError as error:
    print(error)
print(f"the read took {time.monotonic() - start_time:.1f} s")
END
python3 client.py "$trigger" &
client_pid=$!
wait_until test -e started
sleep 1
run_tgfs write jobs/sim/@all/ctl resume
resume_status=$exit_status resume_output=$output
start_time=$SECONDS
poll_until 150 tgfs ls groups 2> /dev/null || true
echo "the front end answered again after a further $((SECONDS - start_time)) s"
wait "$client_pid"
exit_status=$resume_status output=$resume_output
expect_status 0
