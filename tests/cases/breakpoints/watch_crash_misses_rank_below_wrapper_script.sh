#!/bin/bash
# A rank's wrapper script sets up its environment for 3 s, and then starts the program as its child. `watch --crash`
# runs from the start. The program aborts 12 s later. `watch` must report the held crash and exit with 6, and not leave
# the rank stopped for the 60 s of its hold.
. "$CASE_COMMON"
trigger=1
ulimit -c 0
compile_c program -g << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) { sleep(12); creat("is_crashing", 0644); abort(); }
END
mkfifo idle
cat > wrapper.sh << END
#!/bin/bash
read -t $((trigger ? 3 : 0)) <> idle
./program
exit
END
chmod +x wrapper.sh
start_session
start_job 1 ./wrapper.sh
sleep 0.5
(status=0; tgfs watch --crash job || status=$?; echo "exit status of watch: $status") > watch.log 2>&1 &
wait_until test -e is_crashing
poll_until 20 grep -q 'exit status of watch' watch.log || true
run_command bash -c 'cat watch.log; tgfs read jobs/job/0/status | grep -E "^(command|state)"'
expect_output 'while it was held'
expect_output 'exit status of watch: 6'
