#!/bin/bash
# A pattern is matched against each line, so `\A` matches at the start of every line.
trigger=1
. "$CASE_COMMON"
mkdir logs
python3 -c 'print("foo\n" * 100000, end="")' > logs/log
start_session --simulate 1 --export logs=logs
anchor='^'
if ((trigger)); then anchor='\A'; fi
run_tgfs read "nodes/@all:filter=count:pattern=${anchor}foo/files/logs/log"
expect_output '^line_count: (1|100000)$|^tgfs: .*pattern'
