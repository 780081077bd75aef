# Child semaphore wait ignores producer

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** A job is `hung` while a rank's child awaits the semaphore of a working background command.

**Cause.** That wait looks like an idle pool worker's, beside which a monitor must not hide a hang.

**Fix.** None was attempted.

**Test.** `tests/cases/false_hung/child_semaphore_wait_ignores_producer.sh`, an expected failure.
