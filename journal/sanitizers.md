# Sanitizers in CI

## Problem

The sanitizers had been run once, by hand. That run of AddressSanitizer had a failure that nobody identified, and its
log was not kept. A daemon's report could also go unseen, because the tree repairs the loss of a relay and the test
passes.

Each process now writes its reports to a file, and any such file fails the run.

## The unidentified failure

Of 303 end-to-end tests on the code of 0.2.0, one fails under AddressSanitizer, without any report:
`test_large_writes_of_many_clients_share_a_budget` finds a peak of 341 MiB in the front end against its limit of 256.
The peak includes the sanitizer's shadow memory and its quarantine of freed blocks. So the tests of memory limits are
not in the sanitized set.

## Build time

CPU seconds to compile `launchers.cpp`, once each, on a loaded machine:

| compiler | address and undefined | thread |
| --- | --- | --- |
| GCC 12, `-Og` | 12.0 | 5.1 |
| clang 14, `-O1` | 13.2 | 7.3 |
| clang 14, `-O0` | 4.3 | |

The fuzzers need clang, so all three builds use it and share one CMake file. `-O0` was not run: the daemons must still
meet their timeouts. A precompiled header and the shared library of {fmt} shorten the build instead; their gains were
not measured separately.

## Findings

| finding | cause | fix |
| --- | --- | --- |
| A race of `close` and `epoll_ctl`, 208 times in 242 tests | libev removed a socket from an accepting thread's epoll set after that thread had handed it over. | The event loop now calls epoll itself. A suppression was considered: matching it starts `llvm-symbolizer` as a child of the daemon, which tests of all processes then see. |
| Allocation in a signal handler | The handler of `SIGSEGV` that paged in DWARF. | See [debug information](debug-information.md). |
| 15 of 266 tests failed under AddressSanitizer and 6 under ThreadSanitizer, most for lack of variables. | `tgfs-dwarf` waited for a lock of the sanitizer's allocator that another thread had held at the `fork`. glibc's allocator takes its locks around a fork; clang 14's do not. | clang 19. |
| `unwind_test` could not decode 15 functions of its own program. | clang 14's `-fsanitize=function` puts six bytes of data into each prologue. | clang 19. |
| `WorkerPool` seemed to keep a thread. | ThreadSanitizer starts one of its own with the program's first. | The test counts after that. |
| `glibc_backports_test` crashes at its start. | It makes `dlsym` fail, with which the sanitizers find the functions that they intercept. | It is left out. |
