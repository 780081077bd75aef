# Static program loop is undetermined

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A loop of a statically linked program that reads no clock was `undetermined`.

**Cause.** The search for reads of the cycle counter found the one in glibc's `pthread_mutex_lock`, which only yields a
jitter.

**Fix.** An `rdtsc` whose high half the next instruction overwrites is no clock: 32 bits wrap within seconds. Another
build of glibc may order these instructions differently, and then stays `undetermined`.

**Test.** `tests/cases/missed_hangs/static_program_loop_is_undetermined.sh`.
