// Enters the state that its first argument names, and writes a line when it is about to.
#define _GNU_SOURCE
#include <alloca.h>
#include <dlfcn.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#define FRAME __attribute__((noinline, used))
#define LOCAL __attribute__((visibility("hidden")))

volatile int is_running = 1;
volatile size_t array_size = 20000;
void* volatile sink;
void (*volatile null_function)(void);

FRAME void wait_for_input(void) {
  while (is_running) pause();
}

static int compare_values(const void* left, const void* right) { return memcmp(left, right, sizeof(int)); }

// Leaves return addresses of direct and of indirect calls below the stack pointer.
FRAME void leave_stale_frames(void) {
  int values[300] = {3, 1, 2};
  char text[64];
  qsort(values, 300, sizeof(int), compare_values);
  snprintf(text, sizeof(text), "%f %d", 1.5, values[0]);
}

FRAME void use_switch(int selector, long a, long b, long c, long d, long e, long f, long g) {
  switch (selector) {
    case 0:
      sink = &a;
      break;
    case 1:
      sink = &b;
      leave_stale_frames();
      break;
    case 2:
      sink = &c;
      getpid();
      break;
    case 3:
      sink = &d;
      pause();
      sink = &g;
      break;
    case 4:
      sink = &e;
      getuid();
      break;
    case 5:
      sink = &f;
      getgid();
      break;
  }
  sink = 0;
}

FRAME void pass_stack_arguments(int selector) {
  use_switch(selector, 1, 2, 3, 4, 5, 6, 7);
  sink = 0;
}

FRAME void use_large_frame(void) {
  char array[100000];
  sink = array;
  pause();
  sink = 0;
}

FRAME void use_aligned_frame(void) {
  _Alignas(64) char array[200];
  sink = array;
  pause();
  sink = 0;
}

FRAME void use_alloca(void) {
  leave_stale_frames();
  sink = alloca(array_size);
  pause();
  sink = 0;
}
void (*volatile alloca_function)(void) = use_alloca;

FRAME void recurse_with_arrays(int depth) {
  leave_stale_frames();
  char array[array_size * 100];
  sink = array;
  depth > 1 ? recurse_with_arrays(depth - 1) : (void)pause();
  sink = 0;
}

// Needs a larger stack than the default.
FRAME void fill_huge_array(void) {
  char array[array_size * 2000];
  sink = memset(array, 1, sizeof(array) / 2);
  pause();
  sink = 0;
}

#ifdef __aarch64__
#define SPIN "sub sp, sp, #528\n1: yield\nb 1b"
#define POLL                                                                                            \
  "sub sp, sp, #528\nadrp x0, is_running\n1: ldr w1, [x0, :lo12:is_running]\ncbnz w1, 1b\nadd sp, sp, " \
  "#528\nret"
#define CALL_ON_STACK                                                                              \
  "stp x29, x30, [sp, #-16]!\n.cfi_def_cfa_offset 16\n.cfi_offset x29, -16\n.cfi_offset x30, -8\n" \
  "mov x29, sp\n.cfi_def_cfa_register x29\nmov sp, x1\nblr x0\nbrk #0"
// stp x29, x30, [sp, #-32]!; mov x29, #0; mov x30, #0; sub sp, sp, #1024; b .
static const uint32_t generated_code[] = {0xa9be7bfd, 0xd280001d, 0xd280001e, 0xd11003ff, 0x14000000};
#else
#define SPIN "sub $520, %rsp\n1: pause\njmp 1b"
#define POLL "sub $520, %rsp\n1: cmpl $0, is_running(%rip)\njne 1b\nadd $520, %rsp\nret"
#define CALL_ON_STACK                                                                                      \
  "push %rbp\n.cfi_def_cfa_offset 16\n.cfi_offset %rbp, -16\nmov %rsp, %rbp\n.cfi_def_cfa_register %rbp\n" \
  "mov %rsi, %rsp\ncall *%rdi\nud2"
// push %rbp; xor %ebp, %ebp; sub $1024, %rsp; jmp .
static const uint8_t generated_code[] = {0x55, 0x31, 0xed, 0x48, 0x81, 0xec, 0, 4, 0, 0, 0xeb, 0xfe};
#endif
#define DEFINE_FUNCTION(name, body)                                                                        \
  __asm__(".pushsection .text\n.balign 4\n.globl " #name "\n.type " #name ", @function\n" #name ":\n" body \
          "\n.size " #name ", . - " #name "\n.popsection")

// Has no call frame information, and leaves the frame pointer of its caller in place.
LOCAL void spin_without_rules(void);
DEFINE_FUNCTION(spin_without_rules, SPIN);
void (*volatile assembly_function)(void) = spin_without_rules;

// The same, with a path to its return.
LOCAL void poll_without_rules(void);
DEFINE_FUNCTION(poll_without_rules, POLL);
void (*volatile polling_function)(void) = poll_without_rules;

FRAME void call_generated_code(void) {
  char* memory = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(memory, generated_code, sizeof(generated_code));
  __builtin___clear_cache(memory, memory + sizeof(generated_code));
  leave_stale_frames();
  ((void (*)(void))memory)();
  sink = 0;
}

FRAME void handle_fault(int signal_number) {
  wait_for_input();
  is_running = signal_number;
}

FRAME void start_coroutine(void) {
  static ucontext_t caller, coroutine;
  char stack[1 << 16];
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof(stack)};
  makecontext(&coroutine, wait_for_input, 0);
  swapcontext(&caller, &coroutine);
}

// Runs `function` on another stack, with correct call frame information.
LOCAL void call_on_stack(void (*function)(void), char* stack_top);
DEFINE_FUNCTION(call_on_stack, ".cfi_startproc\n" CALL_ON_STACK "\n.cfi_endproc");

static _Alignas(16) char low_stack[1 << 16];
char* high_stack_top;

FRAME void wait_with_frame_pointer(void) {
  sink = __builtin_frame_address(0);
  wait_for_input();
  sink = 0;
}

FRAME void switch_to_high_stack(void) {
  call_on_stack(wait_with_frame_pointer, high_stack_top);
  sink = 0;
}

// Replaces the program's pages up to the end of its code with a copy, as a move to huge pages does.
FRAME void remap_code(void) {
  extern char __executable_start[], etext[];
  const size_t size = (etext - __executable_start + getpagesize() - 1) & -getpagesize();
  char* copy = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(copy, __executable_start, size);
  mprotect(copy, size, PROT_READ | PROT_EXEC);
  mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, __executable_start);
}

// On aarch64, `syscall` keeps its return address in a register that /proc does not show. No stop may reveal
// it, since a stop can change the result of `read`.
FRAME void read_in_leaf(void) {
  char text[2000];
  syscall(SYS_read, STDIN_FILENO, sink = text, 1);
  sink = 0;
}
void (*volatile reading_function)(void) = read_in_leaf;

// A stop does not change this call.
FRAME void wait_in_leaf(void) {
  static int word;
  syscall(SYS_futex, &word, 0, 0, 0);
  sink = 0;
}
void (*volatile waiting_function)(void) = wait_in_leaf;

FRAME void spin_in_handler(int signal_number) {
  while (is_running) {
  }
}

FRAME void fault_in_leaf(void) { *(volatile int*)sink = 1; }

// Loads each library, and calls its `run_library`, which waits for a line of input.
FRAME void load_libraries(char** paths) {
  for (; *paths; ++paths) {
    void* library = dlopen(*paths, RTLD_NOW);
    ((void (*)(void))dlsym(library, "run_library"))();
    dlclose(library);
  }
}

FRAME void run_mode(const char* mode, char** arguments) {
  if (!strcmp(mode, "plain")) wait_for_input();
  if (!strcmp(mode, "switch")) pass_stack_arguments(2 + is_running);
  if (!strcmp(mode, "large")) use_large_frame();
  if (!strcmp(mode, "aligned")) use_aligned_frame();
  if (!strcmp(mode, "alloca")) use_alloca();
  if (!strcmp(mode, "indirect-alloca")) alloca_function();
  if (!strcmp(mode, "arrays")) recurse_with_arrays(2 + is_running);
  if (!strcmp(mode, "huge")) fill_huge_array();
  if (!strcmp(mode, "assembly")) leave_stale_frames(), spin_without_rules();
  if (!strcmp(mode, "indirect-assembly")) leave_stale_frames(), assembly_function();
  if (!strcmp(mode, "returning-assembly")) leave_stale_frames(), polling_function();
  if (!strcmp(mode, "generated")) call_generated_code();
  if (!strcmp(mode, "null")) signal(SIGSEGV, handle_fault), null_function();
  if (!strcmp(mode, "leaf")) leave_stale_frames(), read_in_leaf();
  if (!strcmp(mode, "indirect-leaf")) leave_stale_frames(), reading_function();
  if (!strcmp(mode, "resumable-leaf")) leave_stale_frames(), waiting_function();
  if (!strcmp(mode, "leaf-handler")) signal(SIGSEGV, spin_in_handler), fault_in_leaf();
  if (!strcmp(mode, "coroutine")) start_coroutine();
  if (!strcmp(mode, "stacks")) call_on_stack(switch_to_high_stack, low_stack + sizeof(low_stack));
  if (!strcmp(mode, "remap")) remap_code(), wait_for_input();
  if (!strcmp(mode, "libraries")) load_libraries(arguments);
  sink = 0;
}

int main(int argument_count, char** arguments) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  high_stack_top =
      (char*)mmap(0, 1 << 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (1 << 16);
  puts("ready");
  fflush(stdout);
  run_mode(arguments[1], arguments + 2);
  return argument_count;
}
