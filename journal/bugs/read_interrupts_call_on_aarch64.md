# Read interrupts call on aarch64

**Found by** a review of the code (a model), on 5760c04.

**Symptom.** On aarch64 without perf events, a running thread that is interrupted just as it enters `epoll_wait`, `sigtimedwait`
or a socket call with a timeout gets `EINTR`.

**Cause.** The result overwrites the call's first argument in `x0`, and ptrace does not show the kernel's copy, so tgfs cannot
restart the call.

**Fix.** Partial: a recent sleep of a process with an epoll descriptor delays the interrupt. An attempt at a restart failed. It
set the call's number with `NT_ARM_SYSTEM_CALL`, so that `/proc/PID/syscall` shows that copy. But since commit 88b839ce497c, which
stable kernels have too, that write replaces the copy with `x0`. On Debian's 6.1.197 under QEMU, 172 of 600 calls of a test
program then failed with another error instead of `EINTR`.

**Test.** `RestartTest`, which is skipped on aarch64.
