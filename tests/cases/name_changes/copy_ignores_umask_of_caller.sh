#!/bin/bash
# A new file of `tgfs cp` gets the source's mode, less the umask (tools.md). Only the node server's umask applies, so with
# `umask 077` the copy is readable by all users, unlike that of cp, of the mount and of `--gather`. With trigger=0 the
# session is also started with that umask.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1}
umask 022
echo token > token.txt
if ((!trigger)); then umask 077; fi
start_session --simulate 2 --export 'data=hosts/{node}:rw'
umask 077
run_tgfs cp token.txt data/
expect_status 0
expect_equal 'mode of the copy' 600 "$(stat -c %a hosts/sim0/token.txt)"
