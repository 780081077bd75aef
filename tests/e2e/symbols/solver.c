// Rank 1 waits in wait_for_lock, and the others in wait_in_barrier. The tests depend on the line numbers.

#include <stdlib.h>
#include <unistd.h>

volatile int is_done;
static inline __attribute__((always_inline)) void poll_flag(void) {
  while (!is_done) pause();
}
static __attribute__((noipa)) void wait_in_barrier(void) {
  poll_flag();
  is_done = 1;
}
static __attribute__((noipa)) void wait_for_lock(void) {
  poll_flag();
  is_done = 2;
}

int main(void) {
  if (atoi(getenv("PMI_RANK")) == 1) wait_for_lock();
  wait_in_barrier();
  return is_done;
}
