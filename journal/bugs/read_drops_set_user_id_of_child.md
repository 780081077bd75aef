# Read drops set user id of child

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** During a read, children of a rank lost set-user-ID privileges, failed in LeakSanitizer, got short writes, or were reaped late.

**Cause.** The tracer seized all descendants to defer their SIGCHLD.

**Fix.** It seizes only the threads that it stops.

**Test.** `tests/cases/read_effects/read_drops_set_user_id_of_child.sh`, `tests/cases/read_effects/read_fails_sanitized_child.sh`, `tests/cases/read_effects/read_shortens_write_of_child.sh`, `tests/cases/read_effects/read_delays_wait_for_child.sh`.
