# Static builds have two labels

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since d3d33ce, two static builds of one source had two labels.

**Cause.** The C library's objects exceeded the limit of source files.

**Fix.** The limit for a static program is 1,024.

**Test.** `tests/cases/values/static_builds_have_two_labels.sh`.
