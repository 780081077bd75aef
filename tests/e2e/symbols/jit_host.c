// A minimal JIT compiler. For each argument, it copies the code of that object file to the same address,
// registers it through the GDB JIT interface behind other objects, and runs it until a line of input arrives.
// With ALTERNATES in its environment, it keeps switching between two objects, without a page fault.

#include <elf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

struct entry {
  struct entry *next, *previous;
  char* object;
  uint64_t size;
};

struct {
  uint32_t version, action;
  struct entry *relevant, *first;
} __jit_debug_descriptor = {.version = 1};  // NOLINT(bugprone-reserved-identifier)

void wait_for_input(void) {
  puts("ready");
  fflush(stdout);
  getchar();
}

void spin_in_ocean(void) {
  for (volatile int count = 0; count < 100000; count = count + 1) continue;
}

void spin_in_cloud(void) {
  for (volatile int count = 0; count < 100000; count = count + 1) continue;
}

int main(int argument_count, char** arguments) {
  static char object[65536];
  static struct entry entries[100];
  char* code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int index = 1; index < 100; ++index) {
    entries[index - 1].next = &entries[index];
    entries[index] = (struct entry){.previous = &entries[index - 1], .object = "not an ELF object"};
  }
  if (getenv("HAS_CYCLE")) entries[50].next = entries;
  __jit_debug_descriptor.first = entries;
  const int alternates = getenv("ALTERNATES") != NULL;
  for (int count = 0; alternates || count + 1 < argument_count; ++count) {
    FILE* file = fopen(arguments[1 + count % (argument_count - 1)], "r");
    entries[99].object = object;
    entries[99].size = fread(object, 1, sizeof object, file);
    fclose(file);
    Elf64_Shdr* text = (Elf64_Shdr*)(object + ((Elf64_Ehdr*)object)->e_shoff) + 1;
    text->sh_addr = (uint64_t)memcpy(code, object + text->sh_offset, text->sh_size);
    __builtin___clear_cache(code, code + text->sh_size);
    void (*spin)(void) = count % 2 == 0 ? spin_in_ocean : spin_in_cloud;
    ((void (*)(void (*)(void)))code)(!alternates || count == 0 ? wait_for_input : spin);
  }
  return 0;
}
