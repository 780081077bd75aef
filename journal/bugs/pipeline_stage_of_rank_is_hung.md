# Pipeline stage of rank is hung

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank with the script `preprocess | solver` was `hung` while `preprocess` computed.

**Cause.** The other children of a rank's wrapper were not observed.

**Fix.** Those that share a pipe or file with the rank, also through each other, count as background commands of uncertain
origin.

**Test.** `tests/cases/false_hung/pipeline_stage_of_rank_is_hung.sh`.
