# Crash ends later suspension of computing rank

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** Another program resumed a computing rank and stopped it again. A crash of the node server then ended that stop.

**Cause.** The observation of a stop noticed a resume only by a sleep.

**Fix.** It also notices a running main thread that has used CPU time without a debugger.

**Test.** `tests/cases/leases/crash_ends_later_suspension_of_computing_rank.sh`.
