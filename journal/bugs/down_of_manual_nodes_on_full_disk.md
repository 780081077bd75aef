# Down of manual nodes on full disk

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash on a full file system, `down` neither ended node servers that were started by hand nor resumed their ranks.

**Cause.** Only a new front end, which must save its epoch, told `down` their addresses.

**Fix.** `down` reads them from the saved roster. It keeps the state for `unknown_nodes`, since that roster may be incomplete.

**Test.** `tests/cases/recovery/down_of_manual_nodes_on_full_disk.sh`.
