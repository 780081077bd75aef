// Prints the file whose path is the first argument.
#include <stdio.h>
#include <tgfs/tgfs.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  size_t size = 0;
  tgfs_session* session = tgfs_connect(NULL);
  tgfs_file* file = session ? tgfs_open(session, arguments[1], O_RDONLY) : NULL;
  const char* content = file ? tgfs_read_all(file, &size) : NULL;
  if (!content) {
    fprintf(stderr, "%s\n", tgfs_get_error_message());
    return 1;
  }
  fwrite(content, 1, size, stdout);
  tgfs_close(file);
  tgfs_disconnect(session);
  return 0;
}
