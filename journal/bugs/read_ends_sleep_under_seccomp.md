# Read ends sleep under seccomp

**Found by** an independent tester (a model), on fefe657.

**Symptom.** A read of `registers` ended the `sleep` of a rank whose seccomp filter refuses `restart_syscall`.

**Cause.** Linux continues a timed sleep through that call, also after SIGSTOP.

**Fix in 0.4.0.** None. Reading a filter needs CAP_SYS_ADMIN, and sparing every thread with a filter would cost the register variables of all ranks
in Docker, whose filter allows the call.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/read_ends_sleep_under_seccomp.sh`.
