#!/bin/bash
# Rank 0 writes a checkpoint to a file system with a write-back cache, whose server hangs. Rank 1 waits in MPI_Barrier.
# At the dirty limit, Linux holds write(2) in balance_dirty_pages, which wakes every 200 ms although no byte moves.
# The job is not `progressing`. With trigger=0 the file system has no write-back cache.
# user: root
# packages: libfuse3-dev openmpi-bin libopenmpi-dev
# timeout: 180
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
# A file system with a write-back cache, like an NFS client. Its server accepts 2 MiB/s.
compile_c file_server -I/usr/include/fuse3 -lfuse3 << 'END'
#define FUSE_USE_VERSION 31
#include <fuse.h>
#include <stdlib.h>
#include <unistd.h>
void* initialize(struct fuse_conn_info* connection, struct fuse_config* config) {
  if (atoi(getenv("HAS_WRITEBACK_CACHE"))) connection->want |= FUSE_CAP_WRITEBACK_CACHE;
  return 0;
}
int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  *status = (struct stat){.st_mode = (path[1] ? S_IFREG : S_IFDIR) | 0777, .st_nlink = 1};
  return 0;
}
int write_data(const char* path, const char* data, size_t size, off_t offset, struct fuse_file_info* file) {
  usleep(size / 2);
  dprintf(1, "%zu\n", size);
  return size;
}
int main(int argument_count, char** arguments) {
  struct fuse_operations operations = {.init = initialize, .getattr = get_attributes, .write = write_data};
  return fuse_main(argument_count, arguments, &operations, 0);
}
END
count_received_bytes() { awk '{sum += $1} END {print sum + 0}' received_sizes; }
mkdir remote
HAS_WRITEBACK_CACHE=$trigger ./file_server -f -s -o allow_other remote > received_sizes &
file_server_pid=$!
trap 'kill -KILL $file_server_pid' EXIT
wait_until mountpoint -q remote
CC=mpicc.openmpi compile_c solver -g -O1 -fno-inline << 'END'
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
char data[1 << 30];
void write_checkpoint(void) {
  int descriptor = open("remote/checkpoint", O_WRONLY);
  write(descriptor, data, sizeof data);
}
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) write_checkpoint();
  MPI_Barrier(MPI_COMM_WORLD);
}
END
start_session
start_process mpirun.openmpi -n 2 ./solver
poll_until 60 has_lines 2 received_sizes
pause_file_server
# The mount's share of the dirty limit would otherwise grow when other writers of the machine finish.
echo 0 > "/sys/class/bdi/$(awk '$5 ~ /\/remote$/ {print $3}' /proc/self/mountinfo)/max_ratio"
writer_pid=$(list_ranks | sed -E 's/^0=([0-9]+).*/\1/')
count_written_bytes() { awk '$1 == "wchar:" || $1 == "write_bytes:" {printf "%s ", $2}' "/proc/$writer_pid/io"; }
is_writer_blocked() { initial_counts=$(count_written_bytes); sleep 3; [[ $(count_written_bytes) == "$initial_counts" ]]; }
poll_until 90 is_writer_blocked
echo "rank 0 sleeps in $(< "/proc/$writer_pid/wchan")"
run_tgfs diagnose
expect_equal 'setup: bytes written by rank 0' "$initial_counts" "$(count_written_bytes)"
expect_output '^stalled'
