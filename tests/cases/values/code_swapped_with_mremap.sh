#!/bin/bash
# A rank maps two libraries itself, and moves each to one address with mremap before it calls it. call_sea calls only
# solve_sea, and call_ice only solve_ice. No stack pairs a caller with the other library's function.
. "$CASE_COMMON"
trigger=1
for name in sea ice; do
  compile_c lib$name.so -shared -fPIC -nostdlib -Wl,-e,solve_$name <<< "void solve_$name(void) { for (volatile int index = 0; index < 50000; index++); }"
done
compile_c program -g -DSHARES_ADDRESS=$trigger << 'END'
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
enum { kLibraryBytes = 3 * 4096 };
char* map_library(char* path) { return mmap(0, kLibraryBytes, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_POPULATE, open(path, O_RDONLY), 0); }
void move_library(char* source, char* target) { mremap(source, kLibraryBytes, kLibraryBytes, MREMAP_MAYMOVE | MREMAP_FIXED, target); }
void call_sea(char* base) { ((void (*)(void))(base + ((Elf64_Ehdr*)base)->e_entry))(); }
void call_ice(char* base) { ((void (*)(void))(base + ((Elf64_Ehdr*)base)->e_entry))(); }
int main(void) {
  char *sea = map_library("libsea.so"), *ice = map_library("libice.so"), *shared_address = map_library("libsea.so");
  for (int step = 0; step < 10000000; step++) {
    if (!SHARES_ADDRESS) { call_sea(sea); call_ice(ice); continue; }
    move_library(sea, shared_address); call_sea(shared_address); move_library(shared_address, sea);
    move_library(ice, shared_address); call_ice(shared_address); move_library(shared_address, ice);
  }
}
END
start_job 1 ./program
start_session
run_command python3 -c 'import collections, time, tgfs
deadline, counts = time.monotonic() + 15, collections.Counter()
with tgfs.Session() as session:
    while time.monotonic() < deadline and counts.total() < 2000:
        result = session.read("jobs/job/@0/stack")
        if result.is_complete: counts[";".join(result.classes[0].content.decode().splitlines()[-2:])] += 1
print("wrong_count:", counts["call_sea;solve_ice"] + counts["call_ice;solve_sea"], "of", counts.total(), counts.most_common(6))'
expect_output '^wrong_count: 0 of [1-9]'
