#!/bin/bash
# One client searches four cached logs of 1 MB on each node with a pattern that takes RE2 about 2 s for each MB. The
# search and another client's `resume` both succeed. With trigger=0 the same lines are in one log of 4 MB.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
mkdir logs
python3 - "$trigger" << 'END'
import random, sys
generator = random.Random(1)
words = "error warning info rank step loss time connection reset peer timeout allreduce memory failed retry".split()
for index in range(4):
    lines = (" ".join(generator.choices([*words, str(number)], k=generator.randint(20, 90))) for number in range(9000))
    with open(f"logs/{index if sys.argv[1] == '1' else 0}.log", "a") as log:
        log.write("\n".join(lines)[:999999] + "\n")
END
start_session --simulate 2 --export logs=logs
run_tgfs write jobs/sim/@all/ctl stop

tgfs read 'nodes/@all:filter=count:timeout=40s:pattern=\b\w+\b.{0,400}\bsegfault/files/logs/@all' > search.txt 2>&1 &
search_pid=$!
sleep 0.2
run_tgfs write jobs/sim/@all/ctl resume
expect_status 0
wait "$search_pid" || fail_case "the search failed: $(< search.txt)"
