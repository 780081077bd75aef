#!/bin/bash
# Another user listens on the address of the tracing anchor, and accepts no connection. The rank still starts, and the
# node server runs below an anchor.
# user: root
# packages: procps
. "$CASE_COMMON"
use_unprivileged_user
use_mock_yama
setpriv --reuid=4242 --regid=4242 --clear-groups python3 -c 'import signal, socket
listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
listener.bind(b"\0tgfs-anchor-65534".ljust(108, b"\0"))
listener.listen(0)
open("is_listening", "w").close()
signal.pause()' &
wait_until test -e is_listening
start_job 1 tgfs allow-tracing sleep 600
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
expect_equal anchors 1 "$(pgrep -cx tgfs-anchor || true)"
start_session
node_pid=$(get_daemon_pid login)
has_anchor_as_parent() { (($(ps -o ppid= "$node_pid") == $(pgrep -x tgfs-anchor))); }
poll_until 10 has_anchor_as_parent || fail_case 'the node server is not below the anchor'
