// `array_rank COUNT NAN_INDEX` fills an array of ELEMENT, prints its address, and sleeps. A negative index
// means no NaN. `array_rank --read BYTES PID ADDRESS...` is the floor: one thread for each process copies its
// array.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kBlockBytes = 256 << 10 };

ELEMENT* cells;
static size_t byte_count;

static void* read_array(void* argument) {
  char** words = argument;
  char* address = (char*)strtoul(words[1], NULL, 0);  // NOLINT(performance-no-int-to-ptr)
  const struct iovec local = {malloc(kBlockBytes), kBlockBytes};
  for (size_t offset = 0; offset < byte_count; offset += kBlockBytes) {
    const struct iovec remote = {address + offset, kBlockBytes};
    if (process_vm_readv(atoi(words[0]), &local, 1, &remote, 1, 0) != kBlockBytes) abort();
  }
  free(local.iov_base);
  return NULL;
}

int main(int argument_count, char** arguments) {
  if (strcmp(arguments[1], "--read") == 0) {
    byte_count = strtoul(arguments[2], NULL, 0);
    pthread_t threads[argument_count];
    for (int index = 3; index < argument_count; index += 2)
      pthread_create(&threads[index], NULL, read_array, &arguments[index]);
    for (int index = 3; index < argument_count; index += 2) pthread_join(threads[index], NULL);
    return 0;
  }
  const long count = atol(arguments[1]);
  cells = malloc(count * sizeof *cells);
  for (long index = 0; index < count; ++index) cells[index] = (ELEMENT)(index * 7919 % 2001 - 1000);
  if (atol(arguments[2]) >= 0) cells[atol(arguments[2])] = NAN;
  printf("%p\n", (void*)cells);
  fflush(stdout);
  pause();
}
