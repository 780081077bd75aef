#!/bin/bash
# A read of source lines forks `tgfs-dwarf`, which holds neither the deleted program of a job that has ended, nor a
# deleted exported file that its client has closed.
. "$CASE_COMMON"
trigger=1
{ echo 'int main(void) {'; yes 'usleep(100000);' | head -2000; echo '}'; } | compile_c solver -g
compile_c finished -g <<< 'int main(void) { for (;;) pause(); }'
job_name=finished start_job 1 ./finished
start_job 1 ./solver
mkdir data
head -c 1M /dev/zero > data/checkpoint
start_session --export "data=$PWD/data"
run_tgfs read jobs/finished/@all:timeout=30s/stack
python3 -c 'import tgfs, time
session = tgfs.Session()
file = session.open("nodes/@all/files/data/checkpoint")
print("open", flush=True)
time.sleep(80)' > opened &
client_pid=$!
wait_until has_lines 1 opened
file_name=stack
((trigger == 0)) || file_name=stack_source
run_tgfs read "jobs/job/@all:timeout=30s/$file_name"
kill "${rank_pids[0]}" "$client_pid"
rm finished data/checkpoint
for ((index = 0; index < 30; index++)); do run_tgfs read "jobs/job/@all/$file_name" > /dev/null; sleep 0.4; done
expect_equal 'open deleted files after 12 s' '' "$(readlink /proc/[0-9]*/fd/* | grep -E 'finished|checkpoint' | xargs)"
