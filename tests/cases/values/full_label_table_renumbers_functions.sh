#!/bin/bash
# Two ranks wait in different functions named `helper`. The second keeps its ID after a read of 8,000 other functions with a
# small memory budget, and in the next session. With trigger=0 those are not read.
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
read_label() { tgfs read "jobs/job/@$1:function_ids=all/stack" | grep -Eo 'helper #[0-9a-f]{8}$'; }
first_label=$(read_label 0)
second_label=$(read_label 1)
[[ $first_label != "$second_label" ]] || fail_case "both functions have the label $first_label"
((!trigger)) || tgfs read jobs/job/@2-41/stack > /dev/null
run_tgfs read jobs/job/1/stack_source
expect_equal 'label after the read' "$second_label" "$(read_label 1)"
run_tgfs down
start_session
expect_equal 'label in the next session' "$second_label" "$(read_label 1)"
