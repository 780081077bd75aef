// Calls the function that each line of its input names, and then prints the line.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

volatile long step_count;

__attribute__((noinline)) void take_step(void) {
  ++step_count;  // STEP_LINE
}

__attribute__((noinline)) void write_to_null(void) { *(volatile int*)(step_count >> 62) = 1; }

static void raise_again(int number) {
  signal(number, SIG_DFL);
  raise(number);
}

static void* wait_for_step(void* pipe_ends) {
  char byte;
  while (read(((int*)pipe_ends)[0], &byte, 1) == 1) take_step();
  return NULL;
}

// Runs until the process has used `seconds` more of CPU time.
static void spin_for(double seconds) {
  for (const double end_time = clock() + seconds * CLOCKS_PER_SEC; clock() < end_time;) continue;
}

static void* repeat_steps(void* argument) {
  while (usleep(10000) == 0) take_step();
  return argument;
}

static void* step_without_pause(void* argument) {
  while (argument == NULL) take_step();
  return argument;
}

int main(void) {
  int pipe_ends[2];
  pthread_t thread;
  if (pipe(pipe_ends) != 0 || pthread_create(&thread, NULL, wait_for_step, pipe_ends) != 0) return 1;
  setlinebuf(stdout);
  puts("ready");
  for (char line[64]; fgets(line, sizeof line, stdin) != NULL; fputs(line, stdout)) {
    if (strcmp(line, "step\n") == 0) take_step();
    if (strcmp(line, "thread\n") == 0 && write(pipe_ends[1], "x", 1) != 1) return 1;
    while (strcmp(line, "loop\n") == 0) take_step();
    if (strcmp(line, "spin\n") == 0) {
      spin_for(0.3);
      if (pthread_create(&thread, NULL, repeat_steps, NULL) != 0) return 1;
      spin_for(600);
    }
    for (int index = 0; strcmp(line, "crowd\n") == 0 && index < 3; ++index) {
      if (pthread_create(&thread, NULL, step_without_pause, NULL) != 0) return 1;
    }
    if (strcmp(line, "leave\n") == 0) pthread_exit(NULL);
    if (strcmp(line, "handle\n") == 0) signal(SIGSEGV, raise_again);
    if (strcmp(line, "fault\n") == 0) write_to_null();
    if (strcmp(line, "abort\n") == 0) abort();
    if (strcmp(line, "raise\n") == 0) raise(SIGURG);
    if (strcmp(line, "fail\n") == 0) return 7;
  }
  return 0;
}
