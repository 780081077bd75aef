#!/bin/bash
# A node server was started by hand with a fixed --listen port. The front end crashes and loses its directory. The same commands
# start a new session, whose node server replaces the orphan. With trigger=0 the port is not fixed.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_front_end() { start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000; }
start_node_server() {
  run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --listen "127.0.0.1:$((trigger ? 7001 : 0))" --key-file session/key --detach
  ((exit_status == 0))
}
start_front_end
start_node_server
front_end_pid=$(get_daemon_pid front_end)
kill -KILL "$front_end_pid"
wait_until test ! -e "/proc/$front_end_pid"
rm -r session
start_front_end
poll_until 5 start_node_server > /dev/null || expect_status 0
