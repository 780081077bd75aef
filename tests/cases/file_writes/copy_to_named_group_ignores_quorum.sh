#!/bin/bash
# With an explicit quorum, an O_TRUNC open accepts a dead node, so `cp` updates the other members, as `>` does and as 0.3.0 did.
# The check for cp's source file takes the dead member's EHOSTDOWN for a refusal.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: a redirection instead of cp.

mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/app.conf
echo new > app.conf
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
mkdir mnt/groups/app
echo nodes/@all/files/app > mnt/groups/app/select
kill_daemon sim1
group=mnt/groups/app/@all:quorum=1/app.conf
if ((trigger)); then run_command cp app.conf $group; else run_command sh -c "cat app.conf > $group"; fi
expect_equal 'content on sim0' new "$(< hosts/sim0/app.conf)"
