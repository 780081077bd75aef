// Usage: blocking_rank FILE OPERATION. After a line on standard input, blocks on FILE's hung file system.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const char* operation = arguments[argument_count - 1];
  const int file = open(arguments[1], O_RDWR | O_CLOEXEC);
  char* page = NULL;
  if (strcmp(operation, "unmap") == 0) {
    page = mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0);
    page[0] = 1;
  }
  char byte = '\n';
  if (write(STDOUT_FILENO, &byte, 1) != 1 || read(STDIN_FILENO, &byte, 1) != 1) return 1;
  // The writeback of a replaced mapping holds the mmap lock. exec and exit wait while they close the file.
  if (page != NULL) return mmap(page, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page;
  return strcmp(operation, "system") == 0 ? system("true") : 0;
}
