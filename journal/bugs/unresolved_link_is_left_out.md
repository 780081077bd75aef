# Unresolved link is left out

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `@all` was `complete` without the link.

**Cause:** A listing dropped each entry whose lookup failed.

**Fix:** The entry is listed, and the expansion makes a selected name whose lookup fails undecided.

**Test:** `tests/cases/selection/unresolved_link_is_left_out.sh`
