#!/bin/bash
# A remote client has a group at the standby that has taken over. Its connection drops, and only the cut-off old primary
# accepts the next login. Once that has stepped down, the client must continue with its group.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"

start_primary
"${simulation[@]}"
start_standby
cat > mock_ssh << 'END'
#!/bin/bash
while [[ $1 == -* ]]; do [[ $1 == -[lop] ]] && shift; shift; done
[[ -e ${0%/*}/$1.down ]] && exit 255
exec "${0%/*}/on_$1" sh -c "${*:2}"
END
chmod +x mock_ssh
cat > client.py << 'END'
import sys, tgfs
with tgfs.Session("ssh://standby,primary") as session, session.open("jobs/sim/@all/status", timeout="2s") as group:
    print("ready", flush=True)
    for _ in sys.stdin:
        try:
            print(str(group.read()).splitlines()[0], flush=True)
        except OSError as error:
            print(error, flush=True)
END
disconnect_host primary
wait_until has_counter standby takeovers 1
wait_until has_counter standby nodes_up 4
touch primary.down
mkfifo commands
exec 3<> commands
TGFS_SSH_COMMAND=$PWD/mock_ssh python3 client.py < commands > client.log 2>&1 &
wait_until grep -q ready client.log
read_group() {
  local line_count
  line_count=$(wc -l < client.log)
  echo >&3
  wait_until has_lines $((line_count + 1)) client.log
  run_command tail -1 client.log
  has_output '^complete'
}

mv primary.down standby.down
pkill -KILL -f '^[^ ]*tgfs gateway'
! read_group || fail_case 'the old primary has served a client of its successor'
connect_host primary
wait_until has_counter standby standbys 1
poll_until 30 read_group || fail_case "the client does not continue: $output"
