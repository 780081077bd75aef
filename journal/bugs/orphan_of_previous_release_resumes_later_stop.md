# Orphan of previous release resumes later stop

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A session of 0.3.0 has stopped a rank, and loses its front end and directory. At its orphan timeout, its node server
resumes the rank, although a new session has stopped it too.

**Cause.** Release 0.3.0 does not share stops, and a launch does not end the daemons of a lost session.

**Fix.** None was attempted.

**Test.** None, because it needs the programs of 0.3.0.
