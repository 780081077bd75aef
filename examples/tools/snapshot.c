/* Prints the merged stacks of a job's ranks while all of them are stopped. Usage: snapshot JOB */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tgfs/tgfs.h>

enum { EXIT_USAGE = 2, EXIT_PARTIAL = 3, MAX_PATH_BYTES = 512 };

static int report_error(void) {
  fprintf(stderr, "snapshot: %s\n", tgfs_get_error_message());
  return EXIT_FAILURE;
}

static tgfs_file* open_group_file(tgfs_session* session, const char* group, const char* name, int flags) {
  char path[MAX_PATH_BYTES];
  snprintf(path, sizeof path, "%s/@all/%s", group, name);
  return tgfs_open(session, path, flags);
}

/* Returns true if every member applied `command`. */
static bool send_command(tgfs_file* control, const char* command) {
  if (tgfs_write(control, command, strlen(command), 0) >= 0) return true;
  report_error();
  /* Reading the report of a failed write allows the next write. */
  const char* report = tgfs_is_complete(control) ? NULL : tgfs_read_all(control, NULL);
  if (report != NULL) fputs(report, stderr);
  return false;
}

static int print_snapshot(tgfs_file* control, tgfs_file* stacks) {
  const bool is_stopped = send_command(control, "stop");
  const char* result = tgfs_read_all(stacks, NULL);
  if (result == NULL) report_error();
  const bool is_resumed = send_command(control, "resume");
  if (result == NULL) return EXIT_FAILURE;
  fputs(result, stdout);
  return is_stopped && is_resumed && tgfs_is_complete(stacks) ? EXIT_SUCCESS : EXIT_PARTIAL;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fputs("usage: snapshot JOB\n", stderr);
    return EXIT_USAGE;
  }
  char selection[MAX_PATH_BYTES];
  snprintf(selection, sizeof selection, "jobs/%s/@all", arguments[1]);

  /* A named group gives both files one membership and one order of operations. */
  tgfs_session* session = tgfs_connect(NULL);
  char* group = session ? tgfs_create_group(session, selection) : NULL;
  tgfs_file* control = group ? open_group_file(session, group, "ctl", O_RDWR) : NULL;
  tgfs_file* stacks = control ? open_group_file(session, group, "stack", O_RDONLY) : NULL;
  const int exit_status = stacks ? print_snapshot(control, stacks) : report_error();

  tgfs_close(stacks);
  tgfs_close(control);
  free(group);
  tgfs_disconnect(session);
  return exit_status;
}
