#!/bin/bash
# The user's ssh configuration has a RemoteCommand, a LocalCommand and a LocalForward whose port is in use. Neither a
# launch nor a client takes any of them. With trigger=0 the configuration has none.
# user: root
# packages: openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts n1
start_remote_rank n1 0 1
python3 -m http.server --bind 127.0.0.1 8000 &
((!trigger)) || printf '%s\n' 'RemoteCommand sleep 1' 'PermitLocalCommand yes' "LocalCommand touch $PWD/has_run" \
  'LocalForward 127.0.0.1:8000 localhost:22' 'ExitOnForwardFailure yes' >> ssh_config
run_tgfs up --front-end-host n1 --hosts n1
expect_status 0
run_tgfs read jobs/job/@all:filter=count/status
expect_output '^complete: 1 of 1'
[[ ! -e has_run ]] || fail_case "expected no run of the LocalCommand"
