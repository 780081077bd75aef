#!/bin/bash
# After the crash of `tgfsd --role front_end --mount DIR`, a plain `tgfs up` replaces the dead mount.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
mkdir mnt
if ((trigger)); then
  tgfsd --role front_end --mount mnt --detach
  tgfsd --role node --detach
else
  start_mounted_session
fi
kill -KILL "$(get_daemon_pid front_end)"
start_session
[[ -d mnt/nodes ]] || fail_case "nothing is mounted after: $output"
