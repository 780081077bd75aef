#!/bin/bash
# Hung nodes cost no member of another node. All 96 nodes have the same stack, and have replied with its digest. The 32
# nodes of one machine pause while the front end fetches the stack from one of them. It then tries the others in the
# order of their IDs, for 250 ms each, and does not reach a healthy one within the timeout. The result has no member at
# all. The slow link only widens the window.
# user: root
. "$CASE_COMMON"
trigger=1

ip link set lo mtu 9000
tc qdisc add dev lo root tbf rate 100mbit burst 100k latency 100ms
python3 > workload.json << 'END'
import json
stacks = [{"ranks": "others", "frames": [f"frame_{index}_{'x' * 500}" for index in range(8000)]}]
delays = [{"ranks": "32-95", "delay_ms": 50}]  # The first holder is then one of sim[0-31].
print(json.dumps({"node_count": 96, "jobs": [{"name": "job", "rank_count": 96, "placement": "block", "stacks": stacks, "delays": delays}]}))
END
start_session --workload workload.json
tgfs topology --format json > topology.json
cat > client.py << 'END'
import json, os, signal, sys, threading, time, tgfs
pids = {daemon["name"]: daemon["pid"] for daemon in json.load(open("topology.json"))}
def count_received_bytes():
    return next(int(line.split(":")[1].split()[0]) for line in open("/proc/net/dev") if "lo:" in line)
def pause_nodes(byte_count):
    while count_received_bytes() < byte_count: time.sleep(0.002)
    for index in range(int(sys.argv[1])): os.kill(pids[f"sim{index}"], signal.SIGSTOP)
with tgfs.Session() as session, session.open("jobs/job/@all/stack") as group:
    time.sleep(0.5)
    threading.Thread(target=pause_nodes, args=(count_received_bytes() + 2_000_000,), daemon=True).start()
    result = group.read()
    print(result, *{error.message for error in result.errors}, sep="\n")
    print("healthy members that are ok:", sum(rank >= 32 for rank in result.members.ok))
END
run_command python3 client.py $((trigger ? 32 : 1))
expect_output 'ok: 64$'
