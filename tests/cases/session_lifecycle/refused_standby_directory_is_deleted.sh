#!/bin/bash
# `--standby HOST:DIR` names the user's existing, empty directory, which its group can write to. tgfs may refuse it, but
# must leave it as it is.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
if ((trigger)); then mode=775; else mode=700; fi
on_host spare mkdir -m "$mode" "$LOCAL/team"
run_on_host head tgfs up --hosts n1 --standby "spare:$LOCAL/team"
run_on_host spare stat --format=%a "$LOCAL/team"
expect_equal 'mode of the directory' "$mode" "$output"
