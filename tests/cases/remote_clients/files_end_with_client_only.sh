#!/bin/bash
# An idle remote client keeps its group through the end of its gateway, and loses it at its own end: directly, after a
# replacement of the front end, and after its return through another gateway.
# packages: procps
. "$CASE_COMMON"

use_mock_ssh same_host
start_session --simulate 4
cat > client.py << 'END'
import sys, tgfs
with tgfs.Session("ssh://primary") as session, session.open("jobs/sim/@all/ctl", 2) as control:
    print("ready", flush=True)
    for command in sys.stdin:
        print(control.write(command), flush=True)
END
has_group_count() { tgfs status --format json | grep -Eq "\"open_groups\": *$1\\b"; }
has_no_gateway() { ! pgrep -f '^[^ ]*tgfs gateway' > /dev/null; }
mkfifo commands
exec 3<> commands
for fault in none front_end gateway; do
  python3 client.py < commands > "$fault.log" 2>&1 &
  client_pid=$!
  wait_until grep -q ready "$fault.log"
  case $fault in
    front_end) kill -KILL "$(get_daemon_pid front_end)" ;;
    gateway)
      pkill -KILL -f '^[^ ]*tgfs gateway'
      sleep 2
      echo resume >&3
      wait_until has_lines 2 gateway.log
      run_command cat gateway.log
      expect_output '^complete'
      ;;
  esac
  wait_until has_group_count 1
  kill -KILL "$client_pid"
  poll_until 20 has_group_count 0 || fail_case "the group of a killed client is still open (fault: $fault)"
  wait_until has_no_gateway
done
