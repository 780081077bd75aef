# Long selector fails beside other client

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Healthy nodes were missing with `ESTALE`.

**Cause:** The first trip registered no group, so a newer session state made nodes discard it.

**Fix:** The first trip registers its group.

**Test:** `tests/cases/deadlines/long_selector_fails_beside_other_client.sh`
