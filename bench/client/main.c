/* Usage: tgfs_client_bench PATH
 * Opens and reads PATH through the C library. Prints the seconds to the last byte, and then the content. */
#include <stdio.h>
#include <tgfs/tgfs.h>
#include <time.h>

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tgfs_session* session = tgfs_connect(NULL);
  const double start = get_seconds();
  tgfs_file* file = session ? tgfs_open(session, arguments[1], O_RDONLY | TGFS_O_READ_AT_OPEN) : NULL;
  const char* content = file ? tgfs_read_all(file, NULL) : NULL;
  if (content == NULL) {
    (void)fprintf(stderr, "tgfs_client_bench: %s\n", tgfs_get_error_message());
    return 1;
  }
  printf("%.6f\n%s", get_seconds() - start, content);
  tgfs_close(file);
  tgfs_disconnect(session);
  return 0;
}
