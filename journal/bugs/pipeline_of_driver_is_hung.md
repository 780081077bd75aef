# Pipeline of driver is hung

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank was `hung` while a command computed its input, whose pipe the driver also held.

**Cause.** Another child of a wrapper counted only if it shared a descriptor with the rank that the wrapper lacked.

**Fix.** It also counts if it has been runnable for most of its life, or holds the rank's redirected input.

**Test.** `tests/cases/false_hung/pipeline_of_driver_is_hung.sh`.
