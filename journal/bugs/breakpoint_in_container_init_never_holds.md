# Breakpoint in container init never holds

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `break` was `ok` for PID 1 of a container, but never held it.

**Cause.** Linux discards a `SIGSTOP` from `fasync` for the init process of a namespace.

**Fix.** No signal of a perf event can stop such a process, so `break` fails with `EPERM` and names the remedy.

**Test.** `tests/cases/breakpoints/breakpoint_in_container_init_never_holds.sh`.
