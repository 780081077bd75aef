#!/bin/bash
# The primary listens on a port of its own choice. Its file `address` is emptied, and it crashes. Its successor has
# another port, at which the standby must find it.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

./on_primary "${front_end[@]}" --listen 10.0.0.1:0
address=$(< primary/address)
tgfsd --role simulation --simulate 4 --join "$address" --key-file key --detach
./on_standby "${front_end[@]}" --listen 10.0.0.2:7000 --standby-of "$address"
wait_until has_counter primary standbys 1
./on_primary tgfs mkdir groups/hang

((!trigger)) || : > primary/address
kill -KILL "$(list_front_end_pids 10.0.0.1 | tail -1)"
wait_until has_counter standby standbys 1
run_command ./on_standby tgfs ls groups
expect_output '^hang'
