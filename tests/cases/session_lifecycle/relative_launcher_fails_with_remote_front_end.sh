#!/bin/bash
# --launcher-command "runs here for each host". With a relative path in it (or in KUBECONFIG, or in `ssh -F`), `tgfs up
# --front-end-host` must work as it does with a local front end.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
printf '#!/bin/sh\nexec %s "$@"\n' "$TGFS_SSH_COMMAND" > run_in_container
chmod +x run_in_container
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
run_on_host head "tgfs up --hosts n1 --front-end-host $front_end_host --launcher-command './run_in_container {host}'"
expect_status 0
