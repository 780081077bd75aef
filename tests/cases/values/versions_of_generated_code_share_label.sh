#!/bin/bash
# Two ranks run different generated code that is registered under one name. They are in different classes.
# With trigger=0 the names differ.
. "$CASE_COMMON"
trigger=1
compile_c host -rdynamic << 'END'
#include <elf.h>
#include <string.h>
#include <sys/mman.h>
static char object[65536];
struct { void *next, *previous, *object; long size; } entry = {0, 0, object};
struct { int version, action; void *relevant, *first; } __jit_debug_descriptor = {1, 0, 0, &entry};
int pause(void);
int main(int argument_count, char** arguments) {
  entry.size = read(open(arguments[1], 0), object, sizeof object);
  char* code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Elf64_Shdr* text = (Elf64_Shdr*)(object + ((Elf64_Ehdr*)object)->e_shoff) + 1;
  text->sh_addr = (long)memcpy(code, object + text->sh_offset, text->sh_size);
  __builtin___clear_cache(code, code + text->sh_size);
  ((void (*)())code)(pause);
}
END
compile_c first -c <<< 'void solve_1(int (*wait)()) { wait(); }'
compile_c second -c <<< "void solve_$trigger(int (*wait)()) { while (wait() != 7) {} }"
start_rank 0 2 ./host first
start_rank 1 2 ./host second
wait_until_idle
start_session
read_stacks --timeout 30s
expect_output solve_1
expect_class_count 2
