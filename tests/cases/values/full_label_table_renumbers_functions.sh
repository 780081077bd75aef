#!/bin/bash
# Two ranks wait in different functions named `helper`. The second keeps its label after a read of 8,000 other functions, whose
# labels exceed an eighth of the memory budget. With trigger=0 those are not read.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
for index in 0 1; do echo "static void helper(void) { pause(); } void start$index(void) { helper(); }" > "helper$index.c"; done
python3 << 'END' | compile_c program helper0.c helper1.c
for index in range(8000):
    print(f"void call{index}(void) {{ {f'call{index - 1}' if index % 200 else 'pause'}(); }}")
names = ", ".join(f"call{index}" for index in range(199, 8000, 200))
print(f"void start0(void), start1(void), (*starts[])(void) = {{start0, start1, {names}}};")
print('char* getenv(); int main(void) { starts[atoi(getenv("PMI_RANK"))](); }')
END
start_job 42 ./program
wait_until_idle
start_session --memory-budget 16
for rank in 0 1; do run_tgfs read "jobs/job/$rank/stack"; done
((!trigger)) || tgfs read jobs/job/@2-41/stack > /dev/null
run_tgfs read jobs/job/1/stack_source
run_tgfs read jobs/job/1/stack
expect_output '^helper #2$'
