# Work without trace

**Found by** the developer (a model), on e8f647c.

**Symptom.** A job is `hung` if its loop reads a clock through `syscall`, if it only splices between pipes, or if it
awaits a background command that has neither its variables nor its pipe as output.

**Cause.** The clock's breakpoints are in the vDSO, Linux counts no bytes of a pipe, and nothing else links an orphan to
its origin.

**Fix.** The scan of the loop's code finds the number of a clock's system call before `syscall` or the instruction itself,
and calls of `splice`, `tee` and `vmsplice`. Any call of `syscall` would also have matched futexes and `gettid`. An
adopted process without variables in the rank's process group is an orphan of uncertain origin. One that has also left the
group has no link to the rank at all, and stays unobserved. Cost: a hung loop that can reach such a call is now
`undetermined`.

**Test.** `tests/cases/false_hung/clock_read_by_system_call.sh`, `tests/cases/false_hung/splice_between_pipes.sh`,
`tests/cases/false_hung/unrelated_background_command.sh`.
unconnected_commands_are_ignored.md continues with commands that have left the group.
