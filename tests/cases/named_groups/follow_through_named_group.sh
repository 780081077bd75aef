#!/bin/bash
# A client follows a log through a named group of nodes. Each acknowledgement advances the cursor.
. "$CASE_COMMON"
trigger=1

mkdir data
echo first > data/log
start_session --export "data=$PWD/data"
tgfs mkdir groups/hosts
tgfs write groups/hosts/select nodes/@all
nodes=nodes/@all
((!trigger)) || nodes=groups/hosts/@all

run_command python3 - "$nodes/follow/data/log" << 'END'
import json, os, sys, tgfs
try:
    with tgfs.Session() as session, session.open(sys.argv[1], os.O_RDWR) as log:
        for next_round, line in enumerate(["second", "third", "fourth"], 1):
            batch_round, *lines = json.loads(log.read_bytes())["result"][0]["content"].split()
            with open("data/log", "a") as file:
                print(line, file=file)
            log.write(f"{next_round}\n{batch_round} login\n")
            print(*lines, end=" ")
except OSError as error:
    print("refused:", error)
END
expect_output '^(first second third $|refused:)'
