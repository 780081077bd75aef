# Stop option leaves wrapper stopped

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After `stacks --stop`, a job below `script` never ended.

**Cause.** The wrapper stops itself with its child, and got no `SIGCONT`.

**Fix.** A parent that rests in its own call of `kill` with `SIGSTOP` is resumed with the process.

**Test.** `tests/cases/leases/stop_option_leaves_wrapper_stopped.sh`.
