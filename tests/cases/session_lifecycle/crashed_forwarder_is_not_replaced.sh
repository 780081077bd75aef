#!/bin/bash
# With --front-end-host (the default with --kubernetes), the local process that `tgfs up` calls "front end PID" crashes.
# It must be replaced as a local front end is: the mount and its open files stay, and commands reach the session.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
start_remote_rank n1 0 1
mkdir mnt
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
on_host head tgfs up --hosts n1 --front-end-host "$front_end_host" --mount mnt
run_on_host head tgfs up
[[ $output =~ front\ end\ PID\ ([0-9]+) ]] || fail_case "setup: no PID in '$output'"
run_on_host head "exec 3< mnt/jobs/job/@all/status; kill -KILL ${BASH_REMATCH[1]}; sleep 5; cat <&3 | head -1; ls mnt; tgfs status"
expect_output '^complete'
expect_output '^jobs$'
expect_status 0
