#!/bin/bash
# A stuck member costs only itself. Rank 0 is stuck, so its node replies only at its deadline, with the digests of the
# other ranks' contents. The front end then has a twentieth of the timeout to fetch them. At 100 Mbit/s, the 8 MB of
# these ranks need 0.7 s of the 5 s.
# user: root
. "$CASE_COMMON"
trigger=1

ip link set lo mtu 9000
tc qdisc add dev lo root tbf rate 100mbit burst 100k latency 100ms
python3 - "$trigger" > workload.json << 'END'
import json, sys
frames = [f"rank_{{rank}}::frame_{index}_{'x' * 100}" for index in range(2300)]
job = {"name": "job", "rank_count": 32, "placement": "block", "stacks": [{"ranks": "others", "frames": frames}]}
job["delays"] = [{"ranks": "0", "delay_ms": 60000 if sys.argv[1] == "1" else 1}]
print(json.dumps({"node_count": 1, "jobs": [job]}))
END
start_session --workload workload.json
cat > client.py << 'END'
import tgfs
with tgfs.Session() as session:
    result = session.read("jobs/job/@all/stack")
    print("ok:", result.members.ok, *result.errors, sep="\n")
END
run_command python3 client.py
expect_output '^[01]-31$'
