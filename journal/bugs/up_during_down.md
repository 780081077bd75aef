# Up during down

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A slow `down` kills the front end of a concurrent `up`, whose node server and stopped rank remain.

**Cause.** `tgfs/launch/session_commands.cpp` `down` does not take the launch lock.

**Fix.** `up`, `down` and `remove` take one lock. `up` fails at once, and the others wait for up to 40 s.

**Test.** `tests/cases/recovery/up_during_down.sh`.
