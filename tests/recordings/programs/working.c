// MPI jobs that compute or move data all the time.
#include "common.h"

enum { kCellCount = 1 << 18 };
static double cells[kCellCount];
static volatile long remaining_count = 1L << 60;

static void relax_cells(void) {
  cells[0] += 1;
  for (int index = 1; index < kCellCount - 1; ++index)
    cells[index] = (cells[index - 1] + cells[index + 1] + 0.1) / 2;
}

static void* relax_repeatedly(void* unused) {
  while (--remaining_count) relax_cells();
  return unused;
}

static int compare_numbers(const void* left, const void* right) {
  return *(const int*)left - *(const int*)right;
}

// job: verdict=progressing
void exchange_halos(void) {
  for (; --remaining_count; relax_cells()) {
    MPI_Sendrecv(&cells[1], 1, MPI_DOUBLE, (rank + 1) % rank_count, 0, &cells[kCellCount - 1], 1, MPI_DOUBLE,
                 (rank + rank_count - 1) % rank_count, 0, WORLD, MPI_STATUS_IGNORE);
  }
}

// job: verdict=progressing
void sort_on_root(void) {
  static int numbers[1 << 20];
  while (rank == 0 && --remaining_count) {
    for (int index = 0; index < 1 << 20; ++index) numbers[index] = rand();
    qsort(numbers, 1 << 20, sizeof(int), compare_numbers);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void distribute_tasks(void) {
  for (MPI_Status status; --remaining_count;) {
    if (rank == 0) {
      MPI_Recv(&item, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &status);
      SEND(status.MPI_SOURCE, 1);
    } else {
      SEND(0, 0);
      RECEIVE(0, 1);
      relax_cells();
    }
  }
}

// job: verdict=progressing
void broadcast_large_buffers(void) {
  char* buffer = calloc(64, 1 << 20);
  while (--remaining_count) MPI_Bcast(buffer, 64 << 20, MPI_BYTE, 0, WORLD);
}

// job: verdict=progressing
void pass_token(void) {
  if (rank == 0) SEND(1, 0);
  while (--remaining_count) {
    RECEIVE((rank + rank_count - 1) % rank_count, 0);
    SEND((rank + 1) % rank_count, 0);
  }
}

// job: verdict=progressing
void write_checkpoints(void) {
  const int descriptor = open("checkpoint", O_CREAT | O_WRONLY, 0600);
  for (; rank == 0 && --remaining_count; usleep(20000)) pwrite(descriptor, cells, sizeof cells, 0);
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void read_compressed_input(void) {
  FILE* input = rank == 0 ? popen("head -c 100G /dev/urandom | gzip", "r") : NULL;
  while (input && fread(cells, 1, sizeof cells, input) > 0) {
  }
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void await_computing_child(void) {
  if (rank == 1 && fork() == 0) relax_repeatedly(NULL);
  wait(NULL);
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void join_computing_thread(void) {
  if (rank == 1) pthread_join(start_thread(relax_repeatedly), NULL);
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void compute_in_thread_beside_receives(void) {
  if (rank == 1) start_thread(relax_repeatedly);
  RECEIVE((rank + 1) % rank_count, 0);
}

// job: verdict=progressing
void compute_in_last_openmp_section(void) {
#pragma omp parallel for num_threads(2) schedule(static)
  for (int section = 0; section < 2; ++section) {
    if (rank == 0 && section == 1) relax_repeatedly(NULL);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void fill_hash_table(void) {
  static unsigned counts[1 << 20];
  for (unsigned long key = 1; rank == 2; key = key * 6364136223846793005 + 1) ++counts[key >> 44];
  MPI_Bcast(counts, 1, MPI_UNSIGNED, 2, WORLD);
}

// job: verdict=progressing
void compute_after_others_finalize(void) {
  if (rank == 2) relax_repeatedly(NULL);
}

// job: verdict=progressing
void overlap_barrier_with_work(void) {
  MPI_Request request;
  if (rank == 0) relax_repeatedly(NULL);
  MPI_Ibarrier(WORLD, &request);
  for (int is_done = 0; !is_done; usleep(1000)) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

// job: verdict=progressing
void compute_while_throttled(void) {
  if (rank == 1 && fork() == 0) {
    for (;; usleep(50000)) {
      kill(getppid(), SIGSTOP);
      usleep(150000);
      kill(getppid(), SIGCONT);
    }
  }
  if (rank == 1) relax_repeatedly(NULL);
  MPI_Barrier(WORLD);
}

// job: verdict=progressing
void compute_between_sleeps(void) {
  for (double sum; --remaining_count; usleep(400000)) {
    relax_cells();
    MPI_Allreduce(&cells[1], &sum, 1, MPI_DOUBLE, MPI_SUM, WORLD);
  }
}
