/* Maps the file argv[1] directly above a thread's stack, without reading it, and then sleeps. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { STACK_BYTES = 1 << 18, FILE_BYTES = 1 << 16 };

static void* report_and_sleep(void* argument) {
  puts("ready");
  fflush(stdout);
  pause();
  return argument;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  char* stack =
      mmap(NULL, STACK_BYTES + FILE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int file = open(argv[1], O_RDONLY);
  if (stack == MAP_FAILED ||
      mmap(stack + STACK_BYTES, FILE_BYTES, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0) == MAP_FAILED) {
    return 1;
  }
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack, STACK_BYTES);
  pthread_t thread;
  return pthread_create(&thread, &attributes, report_and_sleep, NULL) || pthread_join(thread, NULL);
}
