#!/bin/bash
# Each rank's script first runs a command that loads MPI, and then its program, which loads no communication
# library. The session was running during the first command. `tgfs stacks` shows the program of both ranks.
# With trigger=0 the first command loads no such library.
# packages: libopenmpi-dev openmpi-bin
. "$CASE_COMMON"
trigger=1
cat > partition.c << 'EOF'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  puts("partitioning");
  fflush(stdout);
  while (access("partition_may_end", F_OK)) usleep(50000);
}
EOF
if ((trigger)); then mpicc.openmpi -Wl,--no-as-needed -o partition partition.c; else gcc -o partition partition.c; fi
compile_c solver -g << 'EOF'
#include <stdio.h>
#include <unistd.h>
void wait_for_input(void) { for (;;) pause(); }
int main(void) {
  puts("solving");
  fflush(stdout);
  wait_for_input();
}
EOF
printf '#!/bin/bash\n./partition\n./solver\necho done\n' > run_rank.sh
chmod +x run_rank.sh
start_session
mpirun.openmpi -n 2 ./run_rank.sh > log &
wait_until has_lines 2 log
sleep 2
touch partition_may_end
wait_until has_lines 4 log
run_tgfs stacks
expect_output wait_for_input
expect_status 0
