#!/bin/bash
# A job has one rank on each of two nodes. While the node server of n2 is paused for 12 s, rank 0 on n1 exits with 0,
# and then rank 1 on n2 exits with 3. `events` keeps that exit, so `watch` must name rank 1 and exit with 6.
# user: root
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/watch_state.sh"
trigger=1
compile_c program << 'END'
#include <stdlib.h>
#include <unistd.h>
int main(int argument_count, char** arguments) { while (access(arguments[1], F_OK)) usleep(10000); return atoi(arguments[2]); }
END
tgfsd --role front_end --detach
# Usage: start_node NAME RANK EXIT_STATUS
start_node() {
  unshare --pid --fork --mount-proc bash -c "
    tgfsd --role node --name $1 &
    PMI_JOBID=job PMI_RANK=$2 PMI_SIZE=2 ./program may_exit.$2 $3 &
    while sleep 0.05; do [[ -e $1.signal ]] && kill -\$(< $1.signal) %1 && rm $1.signal; done" > "$1.log" 2>&1 &
}
signal_node() { echo "$2" > signal; mv signal "$1.signal"; wait_until test ! -e "$1.signal"; }
start_node n1 0 0
start_node n2 1 3
wait_until tgfs read jobs/job/@0-1/status > /dev/null 2>&1
(
  wait_until has_monitored_ranks 2
  if ((trigger)); then signal_node n2 STOP; fi
  touch may_exit.0
  sleep 10
  touch may_exit.1
  sleep 2
  signal_node n2 CONT
) &
run_tgfs watch job
expect_status 6
expect_output 'rank 1 .*exited with status 3'
