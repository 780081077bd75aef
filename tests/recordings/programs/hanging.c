// MPI jobs that never end. The verdict is `stalled` where a waker is unknown.
#include "common.h"

static pthread_mutex_t mutexes[2];
static pthread_barrier_t barrier;

static void lock_both(int first_index) {
  pthread_mutex_lock(&mutexes[first_index]);
  pthread_barrier_wait(&barrier);
  pthread_mutex_lock(&mutexes[1 - first_index]);
}

static void* lock_in_reverse(void* unused) {
  lock_both(1);
  return unused;
}

static void* log_status(void* unused) {
  FILE* log = fopen("status.log", "a");
  for (long count = 0; fprintf(log, "%ld\n", ++count) > 0; usleep(100000)) fflush(log);
  return unused;
}

static void exchange_halos(int offset) {
  const int first = (rank + rank_count + offset) % rank_count;
  const int second = (rank + rank_count - offset) % rank_count;
  MPI_Request requests[2];
  MPI_Isend(&rank, 1, MPI_INT, second, 0, WORLD, &requests[0]);
  MPI_Isend(&rank, 1, MPI_INT, first, 0, WORLD, &requests[1]);
  RECEIVE(first, 0);
  RECEIVE(second, 0);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void run_pipeline(int source_of_rank_2) {
  if (rank > 0) RECEIVE(rank == 2 ? source_of_rank_2 : rank - 1, 0);
  if (rank < 4) SEND(rank + 1, 0);
  MPI_Barrier(WORLD);
}

// job: verdict=hung suspect=0-2 reason=cycle launchers=openmpi
void receive_first(void) { RECEIVE((rank + 1) % rank_count, 0); }

// job: verdict=hung suspect=1 reason=deadlocked frame=lock_both
void lock_in_opposite_orders(void) {
  if (rank == 1) {
    pthread_barrier_init(&barrier, NULL, 2);
    start_thread(lock_in_reverse);
    lock_both(0);
  }
  MPI_Barrier(WORLD);
}

// job: verdict=hung|stalled suspect=2 reason=stopped
void stop_before_barrier(void) {
  if (rank == 2) raise(SIGSTOP);
  MPI_Barrier(WORLD);
}

// job: verdict=hung|stalled suspect=1 reason=MPI_Barrier.*MPI_Bcast
void call_other_collective(void) {
  if (rank == 1) MPI_Barrier(WORLD);
  MPI_Bcast(&item, 1, MPI_INT, 1, WORLD);
}

// job: verdict=hung|stalled suspect=1 reason="MPI_Barrier.*2 ranks wait in MPI_Bcast"
void call_other_collective_on_one_line(void) {
  rank == 1 ? MPI_Barrier(WORLD) : MPI_Bcast(&item, 1, MPI_INT, 1, WORLD);
}

// job: verdict=stalled suspect=1 reason=MPI_Barrier.*MPI_Bcast
void call_other_collective_beside_heartbeat(void) {
  start_thread(log_status);
  call_other_collective();
}

// job: verdict=stalled suspect=2 frame=repeat_step
void repeat_step(void) {
  for (volatile double time = 1, step = 1e-30; rank == 2 && time < 2;) time += step;
  MPI_Barrier(WORLD);
}

// job: verdict=hung ranks=8 reason="^(?!.*Rank [0-24-7] uses source)" launchers=openmpi
void leave_halo_exchange_for_message(void) {
  const int left = (rank + 7) % 8;
  const int right = (rank + 1) % 8;
  for (int step = 0; step < (rank == 3 ? 5 : 50); ++step) {
    SEND(left, 0);
    SEND(right, 0);
    RECEIVE(left, 0);
    RECEIVE(right, 0);
  }
  if (rank != 0) RECEIVE(0, 9);
  MPI_Barrier(WORLD);
}

// job: verdict=hung ranks=6 suspect=3 reason="^(?!.*uses source)" launchers=openmpi
void leave_halo_exchange_early(void) {
  for (int step = 0; step < (rank == 3 ? 5 : 100); ++step) exchange_halos(-1);
}

// job: verdict=hung ranks=6 suspect=3 reason="^(?!.*uses source)" launchers=openmpi
void leave_shifts_early(void) {
  const int left = (rank + rank_count - 1) % rank_count;
  const int right = (rank + 1) % rank_count;
  for (int step = 0; step < (rank == 3 ? 2 : 100); ++step) {
    MPI_Sendrecv(&rank, 1, MPI_INT, right, 0, &item, 1, MPI_INT, left, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&rank, 1, MPI_INT, left, 1, &item, 1, MPI_INT, right, 1, WORLD, MPI_STATUS_IGNORE);
  }
}

// job: verdict=hung ranks=6 suspect=3 reason="^(?!.*uses source)" launchers=openmpi
void skip_halo_exchange(void) {
  if (rank != 3) exchange_halos(1);
  MPI_Allreduce(&rank, &item, 1, MPI_INT, MPI_SUM, WORLD);
}

// job: verdict=hung ranks=4 suspect=|0|2|0,2 launchers=openmpi
void skip_reduction(void) {
  if (rank != 2) MPI_Reduce(&rank, &item, 1, MPI_INT, MPI_SUM, 0, WORLD);
  MPI_Barrier(WORLD);
}

// job: verdict=hung ranks=5 suspect=2 launchers=openmpi
void receive_from_later_stage(void) { run_pipeline(4); }

// job: verdict=hung ranks=5 suspect=2 launchers=openmpi
void receive_from_earlier_stage(void) { run_pipeline(0); }
