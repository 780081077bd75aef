#!/bin/bash
# `break solve` holds the process at each call of `solve`. The function has OpenMP regions, which GCC compiles to
# symbols such as `solve._omp_fn.0`. One call must give one `breakpoint` event, and a function with four regions must
# not be refused for having five addresses.
. "$CASE_COMMON"
trigger=1
options=()
if ((trigger)); then options=(-fopenmp); fi
compile_c program -g -O1 -fno-inline "${options[@]}" << 'END'
#include <fcntl.h>
#include <unistd.h>
double field[1000];
#define UPDATE_FIELD _Pragma("omp parallel for") for (int index = 0; index < 1000; index++) field[index] += index;
void solve(void) { UPDATE_FIELD UPDATE_FIELD }
void relax(void) { UPDATE_FIELD UPDATE_FIELD UPDATE_FIELD UPDATE_FIELD }
int main(void) {
  while (access("may_call", F_OK)) usleep(10000);
  solve();
  creat("has_called", 0644);
  for (;;) pause();
}
END
start_job 1 OMP_NUM_THREADS=1 ./program
start_session
run_command python3 -c 'import os, tgfs
with tgfs.Session() as session, session.open("jobs/job/@0/events", timeout="1s") as events:
    session.write("jobs/job/@0/ctl", "break solve")
    open("may_call", "w").close()
    hit_count = 0
    while not os.path.exists("has_called"):
        for event in events.read().events:
            if event.kind != "breakpoint": continue
            hit_count += 1
            print(session.read("jobs/job/@0/stack").classes[0].text.split()[-3:])
            session.write("jobs/job/@0/ctl", "resume")
    print("hit_count:", hit_count)
    session.write("jobs/job/@0/ctl", "clear")'
expect_status 0
hit_output=$output
run_tgfs write jobs/job/0/ctl break relax
output+=$'\n'$hit_output
expect_output '^hit_count: 1$'
expect_status 0
