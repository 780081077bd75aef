#!/bin/bash
# A worker of a multiprocessing pool has died, so `map` waits for ever, on anonymous pipes and unlinked semaphores. The rank's script
# also runs a monitor that shares none of them. `watch` reports the hang. trigger=0 omits the monitor.
. "$CASE_COMMON"
trigger=1
start_session
cat > rank.sh << END
if (($trigger)); then while sleep 1; do date; done > monitor.log & fi
python3 -c 'import multiprocessing, os; pool = multiprocessing.Pool(2); open("ready", "w"); pool.map(os._exit, [1])'
kill \$!
END
start_job 1 bash rank.sh
wait_until test -e ready
wait_until_idle
run_tgfs watch --exit-on stalled job --after 2s
expect_status 5
