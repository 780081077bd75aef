#!/bin/bash
# A Python rank walks a linked list, and sleeps 20 ms for each node. Its variable `node` refers to another object in
# each iteration and the loop ends by itself, so the job is not `hung`.
# With trigger=0 each node also has a distinct number.
. "$CASE_COMMON"
trigger=1
cat > stages.py << 'END'
import sys, time

class Node:
    def __init__(self, successor, number):
        self.successor, self.number = successor, number

def run_stages(nodes):
    node = nodes[-1]
    while node:
        time.sleep(0.02)
        node = node.successor

nodes = [None]
for index in range(500):
    nodes.append(Node(nodes[-1], 0 if sys.argv[1] == "1" else index))
run_stages(nodes)
END
start_job 1 python3 stages.py $trigger
start_session
run_tgfs watch --after 3s
expect_status 0
