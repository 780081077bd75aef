# Cut with threads and ordinal

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `--threads`, `--cut '^helper$'` did not cut at `helper #2`.

**Cause.** The tool had its own matching, without ordinals.

**Fix.** It uses the nodes' `LinePattern`.

**Test.** `tests/cases/filters/cut_with_threads_and_ordinal.sh`.
