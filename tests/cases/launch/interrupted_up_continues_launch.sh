#!/bin/bash
# An agent that is interrupted while it waits for its relay logs in to no further host.
# packages: procps
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_ssh
sed -i '2i sleep 0.6' mock_ssh
# As with a real sshd, the remote command outlives the ssh client and only sees the end of its input.
printf '#!/bin/sh\nexec setsid --wait sh "$@"\n' > remote_shell
chmod +x remote_shell
export MOCK_SHELL=$PWD/remote_shell
env --default-signal=INT tgfs up --hosts 'n[1-4]' --fan-out 2 --network 127.0.0.0/8 --timeout 2m &
up_pid=$!
wait_until test -s "$TGFS_SESSION/address"
kill -STOP "$(get_daemon_pid front_end)"
if ((trigger)); then wait_until pgrep -f role=relay; sleep 0.3; fi
kill -INT "$up_pid"
wait "$up_pid" || true
echo "contacted before the exit of up: $(list_contacted_hosts)"
sleep 5
run_tgfs down
sleep 5
echo "contacted in total: $(list_contacted_hosts)"
expect_equal 'daemons 10 s after the interrupted up' '' "$(pgrep -ax tgfsd | grep -o -- '--name=[^ ]*' | sort -u | xargs)"
