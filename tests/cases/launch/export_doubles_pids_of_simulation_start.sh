#!/bin/bash
# A simulation with an export starts with 1.5 PIDs for each node, as one without an export does (trigger=0).
# The user ID is unique to this case, because RLIMIT_NPROC counts all processes of a user.
# user: root
. "$CASE_COMMON"
trigger=1
directory=$(mktemp -d /tmp/simulation.XXXX)
mkdir "$directory/data"
chown -R 61313 "$directory"
cd "$directory"
options=()
((!trigger)) || options=(--export "data=$directory/data")
run_command prlimit --nproc=450 setpriv --reuid=61313 --regid=61313 --clear-groups \
  tgfs up --session "$directory/session" --simulate 300 "${options[@]}"
expect_status 0
