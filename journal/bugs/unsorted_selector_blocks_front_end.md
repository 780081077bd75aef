# An unsorted selector blocked the front end

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The front end answered no client for 13 s, and a `resume` failed.

**Cause:** Ranges that do not ascend were searched linearly for each rank.

**Fix:** `NameSet` keeps an interval tree of such ranges, at 8 bytes each. Adjacent terms such as `n[1],n[2]`
become one. Terms with one prefix and several brackets are still searched in turn.

**Test:** `tests/cases/deadlines/unsorted_selector_blocks_front_end.sh`.
