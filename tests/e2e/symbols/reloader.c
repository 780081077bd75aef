// Loads ocean.so and then cloud.so from one path, and waits in each until SIGUSR1. COPY is a shell command.

#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void ignore_signal(int number) { (void)number; }

int main(void) {
  signal(SIGUSR1, ignore_signal);
  char path[64];
  snprintf(path, sizeof path, "./kernel%s.so", getenv("PMI_RANK"));
  for (int index = 0; index < 2; ++index) {
    char command[256];
    snprintf(command, sizeof command, COPY " %s %s", index == 0 ? "ocean.so" : "cloud.so", path);
    if (system(command) != 0) return 1;
    void* library = dlopen(path, RTLD_NOW);
    ((void (*)(void))dlsym(library, "run_kernel"))();
    dlclose(library);
  }
  return 0;
}
