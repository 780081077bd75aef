// After SIGUSR1, counts up in two variables that are far apart on the stack.
#include <signal.h>
#include <unistd.h>

static void ignore_signal(int number) { (void)number; }

static void count_up(volatile long* outer_step) {
  volatile int is_updating = 1;
  volatile long step = 0;
  for (;;) {
    is_updating = 1;
    *outer_step = ++step;
    is_updating = 0;
  }
}

int main(void) {
  struct {
    char bytes[1 << 19];
  } before, after;
  volatile long step = 0;
  before.bytes[0] = after.bytes[0] = 0;
  signal(SIGUSR1, ignore_signal);
  pause();
  count_up(&step);
}
