# Where with globals

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `where` selected the wrong ranks, or failed the open.

**Cause:** The predicate's file was looked up in the parent, which is `globals/`.

**Fix:** It is looked up in the directory of the process.

**Test:** `tests/cases/selection/where_with_globals.sh`
