#!/bin/bash
# The mount honors an O_APPEND that is set after the open, as by fdopen.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
for node in sim0 sim1; do printf 'line 1\nline 2\n' > hosts/$node/log; done
compile_c append -DOPEN_FLAGS="$( ((trigger)) && echo O_WRONLY || echo 'O_WRONLY | O_APPEND')" << 'END'
#include <fcntl.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  FILE* file = fdopen(open(arguments[1], OPEN_FLAGS), "a");
  if (!file || !(fcntl(fileno(file), F_GETFL) & O_APPEND)) return 2;
  fputs("line 3\n", file);
  return fclose(file) != 0;
}
END
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command ./append mnt/nodes/@all/files/data/log
expected='line 1|line 2'
if ((exit_status == 0)); then expected+='|line 3'; fi
expect_equal 'content' "$expected" "$(paste -sd'|' hosts/sim0/log)"
