# Hangs without proof

**Found by** the developer (a model), on e8f647c.

**Symptom.** A hang stays `undetermined` beside a thread that counts, logs, reads a clock or runs commands, in a loop beside a
background monitor, in a sleeping loop without perf events, and in a wait of a process that handles SIGALRM.

**Cause.** A healthy job can have the same evidence.

**Fix.** None: each would be a false `hung` of that job.

**Test.** `tests/cases/missed_hangs/hang_beside_counting_thread.sh`,
`tests/cases/missed_hangs/hang_beside_logging_thread.sh`,
`tests/cases/missed_hangs/hang_beside_clock_thread.sh`, `tests/cases/missed_hangs/hang_beside_command_thread.sh`,
`tests/cases/missed_hangs/loop_beside_background_monitor.sh`,
`tests/cases/missed_hangs/sleeping_loop_without_perf_events.sh`,
`tests/cases/missed_hangs/wait_with_unused_alarm_handler.sh`, all expected failures.
