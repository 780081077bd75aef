#!/bin/bash
# The first read of an open group shows every write that has returned. A rank waits for a file. A client opens its
# stack, writes the file's last byte through `upload/`, and reads after the rank has reported that it has moved on.
# Within 10 ms of the open, it gets the stack from before its write.
# user: root
. "$CASE_COMMON"
trigger=1

mkdir data
mount -t tmpfs tmpfs data
compile_c rank -g -O0 << 'END'
#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>
void wait_for_file(int watch) { char events[4096]; read(watch, events, sizeof events); }
void use_file(int output, int input) { char byte; write(output, "u", 1); read(input, &byte, 1); }
int main(void) {
  int output = open("progress", O_RDWR), input = open("restart", O_RDWR);
  for (;;) {
    int watch = inotify_init();
    inotify_add_watch(watch, "data", IN_MOVED_TO);
    write(output, "w", 1);
    wait_for_file(watch);
    use_file(output, input);
    close(watch);
  }
}
END
mkfifo progress restart
touch data/input
start_rank 0 1 ./rank
start_session --export "data=$PWD/data:rw"
cat > client.py << 'END'
import os, sys, time, tgfs
session, tree = tgfs.Session(), sys.argv[1]
progress, restart, stale_count = os.open("progress", os.O_RDWR), os.open("restart", os.O_RDWR), 0
for _ in range(30):
    os.read(progress, 1)
    time.sleep(0.02)
    with session.open(f"nodes/@all/{tree}/data/input", os.O_RDWR | os.O_TRUNC * (tree == "files")) as file:
        if tree == "upload":
            file.write("1\n")
        with session.open("jobs/job/@all/stack") as stacks:
            file.write("x", 2 * (tree == "upload"))
            os.read(progress, 1)
            stale_count += "wait_for_file" in stacks.read().classes[0].text
    os.write(restart, b"r")
print("stale reads:", stale_count)
END
run_command python3 client.py "$( ((trigger)) && echo upload || echo files)"
expect_output '^stale reads: 0$'
