#!/bin/bash
# Another user's process has written half a line at the rotation. `tgfs tail -f` prints the line whole. With trigger=0 the
# session belongs to the writer's user.
# user: root
. "$CASE_COMMON"
trigger=1
((!trigger)) || use_unprivileged_user
mkdir export
start_session --simulate 1 --export data=export
exec 3>> export/log
printf 'first\nenergy = 12' >&3
"${as_user[@]}" tgfs tail -f --interval 100ms data/log > lines 2>&1 3>&- &
wait_until grep -q first lines
mv export/log export/log.1
echo second > export/log
wait_until grep -q second lines
printf '345\nlast\n' >&3
wait_until grep -q last lines
expect_equal 'line' 'sim0: energy = 12345' "$(grep energy lines)"
