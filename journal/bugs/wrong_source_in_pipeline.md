# Wrong source in pipeline

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The first suspect was the whole cycle.

**Cause.** The unmatched message was not compared with the sources.

**Fix.** A receiver is the suspect if it has an unmatched message from the offset that all other receivers use.

**Test.** `tests/cases/suspects/wrong_source_in_pipeline.sh`.
