#!/bin/bash
# A rank's script detaches a computing command that holds a lock, and then awaits it with `flock`. The job is `progressing`.
# With trigger=0 the script replaces itself with `flock`, so the rank's process is older than the command.
. "$CASE_COMMON"
trigger=1
cat > rank.sh << 'END'
(flock lock sh -c ': > ready; exec sha256sum /dev/zero' &)
until [[ -e ready ]]; do sleep 0.05; done
(($1)) || exec flock lock true
flock lock true
echo finished
END
start_job 1 bash rank.sh "$trigger"
wait_until has_files 1 ready
wait_until grep -q -- "-> FLOCK.*:$(stat -c %i lock) " /proc/locks
run_tgfs diagnose
expect_output '^progressing'
