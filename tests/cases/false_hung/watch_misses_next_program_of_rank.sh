#!/bin/bash
# Rank 0 is a shell script that runs one short program after another, while rank 1 waits for its result. The program
# that was rank 0 at the first sample exits, and its successors compute. `tgfs watch` does not report a stall,
# and exits with status 0 at the job's end.
# With trigger=0 one run of the program does all the work.
. "$CASE_COMMON"
trigger=1
compile_c solver -g -O1 << 'END'
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
int main(int argument_count, char** arguments) {
  if (argument_count == 1) return open("result", O_RDONLY) < 0;
  for (volatile double value = 0.3; clock() < atof(arguments[1]) * CLOCKS_PER_SEC;)
    for (int index = 0; index < 1000000; index++) value = 3.9 * value * (1 - value);
}
END
cat > run_stages.sh << 'END'
for duration; do ./solver "$duration"; done
: > result
END
mkfifo result
durations=(8)
if ((trigger)); then mapfile -t durations < <(yes 0.5 | head -16); fi
start_session
start_rank 0 2 bash run_stages.sh "${durations[@]}"
start_rank 1 2 ./solver
sleep 0.2
run_tgfs watch --after 4s --exit-on stalled
expect_status 0
