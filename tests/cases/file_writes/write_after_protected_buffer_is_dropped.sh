#!/bin/bash
# A thread protects a page of a large write's buffer, which ends the call early. The next call has the same arguments and
# other bytes. It fails, or the file has exactly the confirmed bytes. A new descriptor can write in either case.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the page stays readable.

mkdir export
: > export/file
start_mounted_session --simulate 1 --export data=export:rw
compile_c writer -DTRIGGER=$trigger << 'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { SIZE = 32 << 20 };
char* buffer;
long get_file_size(void) { struct stat status; stat("export/file", &status); return status.st_size; }
void* protect_page(void* argument) {
  while (get_file_size() < 4 << 20) usleep(100);
  mprotect(buffer + (2 << 20), 1, TRIGGER ? PROT_NONE : PROT_READ);
  return 0;
}
long write_buffer(int descriptor, char byte) {
  mprotect(buffer, SIZE, PROT_READ | PROT_WRITE);
  return syscall(SYS_write, descriptor, memset(buffer, byte, SIZE), (long)SIZE, 0L, 0L, 0L);
}
int main(int argument_count, char** arguments) {
  buffer = mmap(0, SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int descriptor = open(arguments[1], O_WRONLY | (strcmp(arguments[2], "append") ? 0 : O_APPEND));
  pthread_t thread;
  pthread_create(&thread, 0, protect_page, 0);
  long first_count = write_buffer(descriptor, 'a');
  if (first_count <= 0) return 1;
  pthread_join(thread, 0);
  printf("%ld %ld\n", first_count, write_buffer(descriptor, 'b'));
}
END
group=mnt/nodes/@all:timeout=30s/files/data/file
for mode in append sequential; do
  : > export/file
  run_command ./writer $group $mode
  expect_status 0
  read -r first_count second_count <<< "$output"
  if ((second_count >= 0 || first_count == 32 << 20)); then
    expect_equal "$mode: bytes of the second call" "$second_count" "$(tr -cd b < export/file | wc -c)"
    expect_equal "$mode: size" $((first_count + second_count)) "$(stat -c %s export/file)"
  fi
  echo trailer >> $group
  expect_equal "$mode: end of the file" trailer "$(tail -c 8 export/file)"
done
