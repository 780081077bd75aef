# Append of member grows beside other appender

**Found by** a review of the staged writes (by a model), before a2555a5f.

**Symptom.** `cat MEMBER >> GROUP` filled the disks while another descriptor kept appending.

**Cause.** Each other append committed the staged copy to keep the order, and `cat` then read it.

**Fix.** Other threads' appends overtake a [proven copy](../staged-writes.md).

**Test.** `tests/e2e/files/test_self_copies.py`, and
`tests/cases/staged_writes/append_of_member_grows_beside_other_appender.sh`.
