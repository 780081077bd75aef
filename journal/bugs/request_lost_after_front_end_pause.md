# Request lost after front end pause

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a front-end pause of 9 s, a write waited for its whole timeout.

**Cause:** Relays canceled all requests at the loss of their parent, without a reply.

**Fix:** They cancel only those whose deadline has passed.

**Test:** `tests/cases/deadlines/request_lost_after_front_end_pause.sh`
