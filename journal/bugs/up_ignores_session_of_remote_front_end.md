# Up ignores session of remote front end

**Found by** a tester (a model), before a2555a5f.

**Symptom.** After a reboot had emptied the directory, `tgfs up --front-end-host` started a second session, whose `down`
left the first one's ranks stopped.

**Cause.** Only the lost directory named the remote front end.

**Fix.** The front end's directory has the machine ID, host name and path of `tgfs up`, and its record. The agent that
would start a second front end reports the first, and `up` restores its directory from there, unless that session still
has processes on its host. A query before each launch would have doubled the wait for a dead host.

**Test.** `tests/cases/session_lifecycle/up_ignores_session_of_remote_front_end.sh`.
