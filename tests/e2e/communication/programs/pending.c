// Six ranks start the operations of the scenario in the first argument, and never complete them.
#include <mpi.h>
#include <string.h>
#include <unistd.h>

enum { kLargeCount = 1 << 17 };
static double sent[kLargeCount], received[kLargeCount];
static MPI_Request requests[400];
static MPI_Comm parity, shuffled;
static int rank;

static void exchange_messages(void) {
  if (rank == 0) MPI_Recv(received, 3, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, parity, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(sent, kLargeCount, MPI_DOUBLE, 1, 21, parity);
  if (rank == 2) {
    MPI_Send(sent, 5, MPI_DOUBLE, 3, 22, MPI_COMM_WORLD);
    MPI_Probe(0, 23, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 3) {
    MPI_Irecv(received, 1, MPI_DOUBLE, 4, 24, MPI_COMM_WORLD, &requests[0]);  // This one completes.
    MPI_Recv_init(received + 1, 2, MPI_DOUBLE, 2, 25, shuffled, &requests[1]);
    MPI_Recv_init(received + 3, 2, MPI_DOUBLE, 2, 26, shuffled, &requests[2]);  // This one never starts.
    MPI_Start(&requests[1]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  }
  if (rank == 4) MPI_Send(sent, 1, MPI_DOUBLE, 3, 24, MPI_COMM_WORLD);
  if (rank == 5) {
    MPI_Irecv(received, 1, MPI_DOUBLE, 0, 27, MPI_COMM_WORLD, &requests[0]);
    for (int is_complete = 0; !is_complete; usleep(1000)) MPI_Test(requests, &is_complete, MPI_STATUS_IGNORE);
  }
}

static void start_collectives(void) {
  if (rank == 0 || rank == 1) MPI_Allreduce(sent, received, 1, MPI_DOUBLE, MPI_SUM, parity);
  if (rank == 2) MPI_Bcast(received, kLargeCount, MPI_DOUBLE, 4, MPI_COMM_WORLD);
  if (rank == 3) MPI_Gather(sent, 1, MPI_DOUBLE, received, 1, MPI_DOUBLE, 1, shuffled);
  if (rank == 5) {
    MPI_Ibarrier(MPI_COMM_WORLD, requests);
    MPI_Wait(requests, MPI_STATUS_IGNORE);
  }
}

static volatile int configured_root = 4;

__attribute__((noipa)) static void broadcast_from(int root) {
  MPI_Bcast(received, kLargeCount, MPI_DOUBLE, root, MPI_COMM_WORLD);
  pause();
}

// Each rank passes the root 4 in a way that leaves it in no variable.
__attribute__((noipa)) static void pass_roots(int first_step, int rank_count) {
  for (int step = first_step; rank == 0; ++step)
    MPI_Bcast(received, kLargeCount, MPI_DOUBLE, step % rank_count, MPI_COMM_WORLD);
  if (rank == 1) broadcast_from(4);
  if (rank == 2) MPI_Bcast(received, kLargeCount, MPI_DOUBLE, configured_root, MPI_COMM_WORLD);
  pause();
}

// The libraries allocate further blocks for this many objects.
static void post_many_receives(void) {
  MPI_Comm copy;
  for (int index = 0; index < 12; ++index) MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  for (int tag = 0; tag < 400; ++tag)
    MPI_Irecv(received + tag, 1, MPI_DOUBLE, (rank + 1) % 6, tag, copy, &requests[tag]);
  MPI_Waitall(400, requests, MPI_STATUSES_IGNORE);
}

static void receive_from_other_group(void) {
  MPI_Comm bridge;
  MPI_Intercomm_create(parity, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &bridge);
  MPI_Recv(received, 1, MPI_DOUBLE, 1, 28, bridge, MPI_STATUS_IGNORE);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &parity);
  MPI_Comm_split(MPI_COMM_WORLD, 0, (int[]){3, 0, 5, 1, 4, 2}[rank], &shuffled);
  if (strcmp(arguments[1], "messages") == 0) exchange_messages();
  if (strcmp(arguments[1], "collectives") == 0) start_collectives();
  if (strcmp(arguments[1], "roots") == 0) pass_roots(10, 6);
  while (strcmp(arguments[1], "healthy") == 0)
    MPI_Sendrecv(sent, 1, MPI_DOUBLE, (rank + 1) % 6, 29, received, 1, MPI_DOUBLE, (rank + 5) % 6, 29,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (strcmp(arguments[1], "many") == 0) post_many_receives();
  if (strcmp(arguments[1], "bridge") == 0) receive_from_other_group();
  for (;;) pause();
}
