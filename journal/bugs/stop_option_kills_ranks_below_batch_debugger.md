# Stop option kills ranks below batch debugger

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `stacks --stop` killed ranks that ran as `gdb -batch -ex run`.

**Cause.** `SIGSTOP` ended gdb's `run`, and gdb kills its child at its exit.

**Fix.** Any stop ends that `run`, so a stop or breakpoint is refused for a running process that gdb or LLDB has started.

**Test.** `tests/cases/leases/stop_option_kills_ranks_below_batch_debugger.sh`.
