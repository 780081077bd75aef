# Hung member delays large write beyond timeout

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A large write to a hung member, or to paused nodes, failed long after its timeout.

**Cause.** The front end sent each part of the call, although no member could complete it.

**Fix.** It stops at the first report without an `ok` member.

**Test.** `tests/cases/file_writes/hung_member_delays_large_write_beyond_timeout.sh`.
