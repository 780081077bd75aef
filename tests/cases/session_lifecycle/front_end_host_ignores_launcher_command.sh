#!/bin/bash
# The hosts allow no ssh, so a job's session uses --launcher-command, which "replaces a job's own launcher". With
# --front-end-host, "clients here reach it through the launcher" (launch.md), so `tgfs up` must need no ssh.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
mkdir bin
printf '#!/bin/sh\necho "Job Id: 1.server\n    job_state = R\n    exec_host = n1/0*4"\n' > bin/qstat
printf '#!/bin/sh\nexec %s "$@"\n' "$TGFS_SSH_COMMAND" > bin/run_on_node
chmod +x bin/*
if ((trigger)); then host_option='--pbs-job 1'; else host_option='--hosts n1'; fi
run_on_host head "PATH=$PWD/bin:\$PATH tgfs up $host_option --launcher-command 'run_on_node {host}' --ssh-command false --front-end-host n1"
expect_status 0
