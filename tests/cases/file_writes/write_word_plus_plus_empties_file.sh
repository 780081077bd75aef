#!/bin/bash
# `tgfs write PATH ++` writes the word, or refuses it and keeps the files.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/value
start_session --simulate 2 --export 'data=hosts/{node}:rw'
word=+
if ((trigger)); then word=++; fi
run_tgfs write nodes/@all/files/data/value "$word" < /dev/null
expected=old
if ((exit_status == 0)); then expected=$word; fi
expect_equal 'content of hosts/sim0/value' "$expected" "$(cat hosts/sim0/value)"
