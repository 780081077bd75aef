#!/bin/bash
# Patterns have RE2's syntax and match within one line (docs/filters.md). `\A` matches instead at the start of each
# buffer in which the node reads the file, and `\z` matches no terminated line. Of 100,000 equal lines, a complete
# result counts 8. Accepted: every line, only the first line of the file, or a refused pattern. With trigger=0 the
# anchor is `^`.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
mkdir logs
python3 -c 'print("foo\n" * 100000, end="")' > logs/log
start_session --simulate 1 --export logs=logs
anchor='^'
if ((trigger)); then anchor='\A'; fi
run_tgfs read "nodes/@all:filter=count:pattern=${anchor}foo/files/logs/log"
expect_output '^line_count: (1|100000)$|^tgfs: .*pattern'
