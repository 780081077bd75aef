# Node alternates between cut off relays

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A node moved between two relays that could not reach it.

**Cause:** The roster remembered one avoided relay.

**Fix:** It remembers two, and then puts the node under the front end.

**Test:** `tests/cases/deadlines/node_alternates_between_cut_off_relays.sh`
