// Usage: blocking_rank FILE [UNCACHED_FILE] OPERATION
// After a line on standard input, blocks on FILE's hung file system. With UNCACHED_FILE, an earlier line
// starts a thread that blocks in a page fault on that file.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

// Linux 6.1 does not wait for FUSE writeback, but holds the mmap lock during a read of /proc/self/mem.
static void* read_mapped_page(void* page) {
  char byte = 0;
  return pread(open("/proc/self/mem", O_RDONLY | O_CLOEXEC), &byte, 1, (off_t)page) == 1 ? page : NULL;
}

int main(int argument_count, char** arguments) {
  const char* operation = arguments[argument_count - 1];
  const int file = open(arguments[1], O_RDWR | O_CLOEXEC);
  char* page = NULL;
  if (strcmp(operation, "unmap") == 0) {
    page = mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0);
    page[0] = 1;
  }
  void* uncached_page =
      argument_count > 3 ? mmap(NULL, 1, PROT_READ, MAP_PRIVATE, open(arguments[2], O_RDONLY | O_CLOEXEC), 0)
                         : NULL;
  char byte = '\n';
  if (write(STDOUT_FILENO, &byte, 1) != 1 || read(STDIN_FILENO, &byte, 1) != 1) return 1;
  pthread_t thread = 0;
  if (uncached_page != NULL && (pthread_create(&thread, NULL, read_mapped_page, uncached_page) != 0 ||
                                read(STDIN_FILENO, &byte, 1) != 1))
    return 1;
  // The writeback of a replaced mapping holds the mmap lock. exec and exit wait while they close the file.
  if (page != NULL)
    return mmap(page, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page ||
           (uncached_page != NULL && pause() != 0);
  return strcmp(operation, "system") == 0 ? system("true") : 0;
}
