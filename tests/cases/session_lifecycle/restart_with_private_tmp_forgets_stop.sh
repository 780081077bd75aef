#!/bin/bash
# A node server runs as a service with systemd's PrivateTmp, so each start has a new /tmp. It is restarted with SIGTERM
# while its rank is stopped. The stop "passes to the node server's successor or to `tgfs down`" (daemon.md), so `down`
# must resume the rank, or name it with status 3. Release 0.4.0 leaves it running.
# user: root
. "$CASE_COMMON"
trigger=1
cp -r "$(dirname "$(command -v tgfs)")" /dev/shm/bin
export PATH=/dev/shm/bin:$PATH TGFS_SESSION=/dev/shm/session
start_node_service() {
  unshare --mount sh -c "[ $trigger = 0 ] || mount -t tmpfs tmpfs /tmp; exec tgfsd --role node --detach"
  tgfs status --wait 10s > /dev/null
}
start_job 1 sleep 600
wait_until_idle
tgfsd --role front_end --detach
start_node_service
tgfs write jobs/job/@all/ctl stop
kill -TERM "$(get_daemon_pid login)"
wait_until is_daemon_absent login
start_node_service
run_tgfs down
has_states S "${rank_pids[0]}" || ((exit_status == 3)) ||
  fail_case "the rank is still stopped after down exited with status $exit_status and the output '$output'"
