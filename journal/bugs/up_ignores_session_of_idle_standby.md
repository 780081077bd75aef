# Up ignores session of idle standby

**Found by** a tester of the fixes (a model), on 5481e112.

**Symptom.** After the reboot of both front ends' hosts, `up` started a second session, whose `down` left the first one's ranks stopped.

**Cause.** The standby's host reported only a session that it served.

**Fix.** It reports any session whose other directory is the caller's, unless that one's front end runs.

**Test.** `tests/cases/session_lifecycle/up_ignores_session_of_idle_standby.sh`.
