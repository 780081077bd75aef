#!/bin/bash
# With `ssh://PRIMARY,STANDBY`, a client's files survive the loss of the primary's host. That host shuts down in order:
# the login sessions get SIGTERM, and the front end 0.2 s later. The front end takes the end of the gateway for the
# client's death, and has the standby close its files and temporary groups too.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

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
import os, time, tgfs
with tgfs.Session("ssh://primary,standby") as session, session.open("jobs/sim/@all/ctl", os.O_RDWR) as control:
    control.write("stop")
    open("ready", "w").close()
    while not os.path.exists("continue"):
        time.sleep(0.05)
    try:
        print("resume:", control.write("resume"))
    except OSError as error:
        print("resume:", error)
END
TGFS_SSH_COMMAND=$PWD/mock_ssh python3 client.py > client.log 2>&1 &
client_pid=$!
wait_until test -e ready

touch primary.down
((trigger)) || disconnect_host primary
kill -TERM $(pgrep -f '^[^ ]*tgfs gateway')
sleep 0.2
kill -TERM $(list_front_end_pids 10.0.0.1)
wait_until has_counter standby takeovers 1
wait_until has_counter standby nodes_up 4
touch continue
wait "$client_pid" || true
run_command cat client.log
expect_output '^resume: complete'
