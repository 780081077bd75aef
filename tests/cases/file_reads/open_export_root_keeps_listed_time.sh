#!/bin/bash
# While a process has an export's root open, `stat` of its path follows the real modification time.
# With trigger=0 no listing of `files` precedes the open.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export"
((!trigger)) || ls mnt/nodes/sim0/files
exec 3< mnt/nodes/sim0/files/data
touch -d @2000000000 export
has_real_time() { [[ $(stat -c %Y mnt/nodes/sim0/files/data 3<&-) == 2000000000 ]]; }
poll_until 6 has_real_time || fail_case "the time is still $(stat -c %Y mnt/nodes/sim0/files/data)"
