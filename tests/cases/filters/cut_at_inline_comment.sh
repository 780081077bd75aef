#!/bin/bash
# `cut=^#` cuts only at a line that starts with `#`, so files that differ after an inline comment form different
# classes. With trigger=0 no line has an inline comment.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1}
first_line='threads = 8'
if ((trigger)); then first_line+=' # tuned'; fi
printf '%s\n' "$first_line" 'mode = fast' '# generated section' 'id = 0' > hosts/sim0/app.conf
printf '%s\n' "$first_line" 'mode = safe' '# generated section' 'id = 1' > hosts/sim1/app.conf
start_session --simulate 2 --export 'etc=hosts/{node}'
run_tgfs read 'nodes/@all:cut=^#/files/etc/app.conf'
expect_status 0
expect_output 'mode = fast'
expect_output 'mode = safe'
