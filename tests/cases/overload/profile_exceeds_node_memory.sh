#!/bin/bash
# With the defaults, every daemon stays below 256 MiB, whatever is read. One `tgfs profile` of 128 ranks on a node,
# whose calls take many paths of 12 levels, makes the node server keep a call tree of 4,096 nodes for each rank, and
# copy it for the read. No budget counts the trees. With trigger=0 the paths have 1 level.
# timeout: 120
trigger=1
. "$CASE_COMMON"
python3 - << 'END' | compile_c program -g -O0
print("#include <stdlib.h>\n#include <unistd.h>\ntypedef void Visitor(int);\nextern Visitor* visitors[];")
for index in range(64):
    print(f"void visit_{index}(int depth) {{ if (depth == 0) usleep(20000); else visitors[rand() % 64](depth - 1); }}")
print("Visitor* visitors[] = {" + ", ".join(f"visit_{index}" for index in range(64)) + "};")
print("int main(int count, char** arguments) { srand(getpid()); for (;;) visitors[rand() % 64](atoi(arguments[1])); }")
END
depth=0
if ((trigger)); then depth=12; fi
start_job 128 ./program "$depth"
sleep 1
start_session
timeout 100 tgfs profile job --duration 30s > profile.txt 2>&1 || echo "tgfs profile exited with status $?"
head -3 profile.txt
expect_at_most 'peak memory of the node server in MiB' 256 "$(get_memory_mib "$(get_daemon_pid login)" VmHWM)"
