# Down refuses running session

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After `chmod g+w` of a parent directory, `down` refused the session, and the ranks stayed stopped.

**Cause.** It applied the same path check as `up`.

**Fix.** `down` and `remove` open the directory once, check it, and use it as `/proc/PID/fd/N`, which a rename cannot
redirect. They still refuse a path with another user's link. Other commands refuse, and name `down`.

**Test.** `tests/cases/recovery/down_refuses_running_session.sh`.
