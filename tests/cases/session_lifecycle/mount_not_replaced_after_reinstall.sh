#!/bin/bash
# The same release is installed again at the same path while a session runs, as by a package manager or `make install`.
# Later the mount's process crashes. The mount of `tgfs up` must be replaced.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
trigger=1
install_programs() { install -D -t bin "$(command -v tgfs)" "$(command -v tgfsd)"; }
install_programs
mkdir mnt
bin/tgfs up --mount mnt
((!trigger)) || install_programs
kill -KILL "$(pgrep -f '^[^ ]*tgfsd --role=mount')"
sleep 4
run_command ls mnt
expect_output '^jobs$'
