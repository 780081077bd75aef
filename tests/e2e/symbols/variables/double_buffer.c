// A thread keeps swapping two grids. The level of the current one is always 7.
#include <pthread.h>
#include <unistd.h>

struct Grid {
  volatile int level;
} grids[2] = {{7}, {0}};
struct Grid* volatile current_grid = grids;

static void* swap_grids(void* argument) {
  for (int index = 1; argument == NULL; index = 1 - index) {
    grids[index].level = 7;
    current_grid = &grids[index];
    grids[1 - index].level = 0;
  }
  return NULL;
}

int main(void) {
  pthread_t thread = 0;
  return pthread_create(&thread, NULL, swap_grids, NULL) + pause();
}
