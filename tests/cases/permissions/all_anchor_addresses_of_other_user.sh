#!/bin/bash
# Another user listens on 15 addresses like those of the tracing anchor. The rank still starts within 3 s, with an anchor. With
# trigger=0 the addresses are free.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
use_mock_yama
setpriv --reuid=4242 --regid=4242 --clear-groups python3 -c 'import signal, socket, sys
listeners = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(int(sys.argv[1]))]
for index, listener in enumerate(listeners):
    listener.bind(f"\0tgfs-anchor-65534-{index}".removesuffix("-0").ljust(108, "\0"))
    listener.listen(0)
open("is_listening", "w").close()
signal.pause()' $((trigger ? 15 : 0)) &
wait_until test -e is_listening
start_job 1 tgfs allow-tracing sleep 600
poll_until 3 grep -qx sleep "/proc/${rank_pids[0]}/comm" || fail_case 'the rank has not started after 3 s'
expect_equal anchors 1 "$(pgrep -cx tgfs-anchor || true)"
