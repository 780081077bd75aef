#!/bin/bash
# `tgfs stacks --format json` escapes U+009B in a host name.
# user: root
. "$CASE_COMMON"
trigger=1
if ((trigger)); then printf 'host\xc2\x9b31m' > /proc/sys/kernel/hostname; fi # Of the case's UTS namespace.
start_job 1 sleep 600
start_session
tgfs stacks --format json > report.json
expect_equal 'lines with a C1 control character' 0 "$(LC_ALL=C grep -cP '\xc2[\x80-\x9f]' report.json || true)"
