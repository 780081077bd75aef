# Listings of other session end watch

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** One login session's flood of listings gave `EBUSY` to `tgfs watch` and `tgfs ls` of other sessions.

**Cause.** Listings and lookups carried no client, so all shared one turn in the queue.

**Fix.** The library sends its login session with both. The mount's still share a turn.

**Test.** `tests/cases/first_failure/listings_of_other_session_end_watch.sh`.
