# Registers read ends wait

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A `registers` read ended a `poll` on a closed descriptor or a futex wait whose word had changed, or moved SIGALRM to another thread.

**Cause.** A restarted call checks its arguments again, and Linux skips a stopped thread when it chooses a signal's receiver.

**Fix.** `can_interrupt_sleep` refuses those stops. The thread then has only some registers.

**Test.** `tests/cases/read_effects/registers_read_ends_wait.sh`, `tests/cases/read_effects/read_diverts_alarm_to_library_thread.sh`.
