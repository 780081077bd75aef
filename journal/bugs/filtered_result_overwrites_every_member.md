# Filtered result overwrites every member

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** `grep = GROUP > edited && cp edited GROUP` gave every member the lines of all.

**Cause.** Only a header was recognized.

**Fix.** The front end keeps hashes of the indented lines in the first 64 KiB of recent results, and refuses data that starts with such
lines. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/filtered_result_overwrites_every_member.sh`.
