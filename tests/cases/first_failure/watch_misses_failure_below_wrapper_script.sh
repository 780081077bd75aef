#!/bin/bash
# A rank's wrapper script sets up its environment for 3 s, runs the program as its child, and then cleans up. `watch`
# runs from the start. The program dies of SIGSEGV 12 s later. `watch` must name that rank and exit with 6.
. "$CASE_COMMON"
trigger=1
ulimit -c 0
compile_c program -g << 'END'
#include <unistd.h>
int main(void) { sleep(12); *(volatile int*)0 = 1; }
END
mkfifo idle
cat > wrapper.sh << END
#!/bin/bash
read -t $((trigger ? 3 : 0)) <> idle
./program
echo done > wrapper.log
END
chmod +x wrapper.sh
start_session
start_job 1 ./wrapper.sh
sleep 0.5
run_tgfs watch job
expect_status 6
expect_output 'rank 0 .*SIGSEGV'
