#!/bin/bash
# A Python loop's only changing state is a reference that is five levels from its variables. The job is not `hung`.
# With trigger=0 the reference is one level from them.
. "$CASE_COMMON"
trigger=1
cat > stages.py << 'END'
import sys, time

class Node:
    def __init__(self, successor):
        self.successor = successor

def create_list():
    nodes = [None]
    for _ in range(5000):
        nodes.append(Node(nodes[-1]))
    sys.nodes = nodes
    return Node(nodes[-1])

def advance(state):
    while isinstance(state, list):
        state = state[0]
    state.successor = state.successor.successor
    return state.successor is not None

state = [[[[create_list()]]]] if sys.argv[1] == "1" else create_list()
open("ready", "w").close()
while advance(state):
    time.sleep(0.02)
END
start_job 1 python3 stages.py $trigger
wait_until has_files 1 ready
start_session
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
