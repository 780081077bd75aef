# New standby blocks removal of lost one

**Found by** the tester of the core (a model), on b9c256e5.

**Symptom.** Without witnesses, a new standby on a third host made `tgfs remove standby` fail with `EBUSY`, while each change
still needed the lost one.

**Cause.** The command looked at the connected standby instead of the voters.

**Fix.** It gives up the voter that is missing, which the error of a change now names.

**Test.** `tests/cases/takeover/new_standby_blocks_removal_of_lost_one.sh`.
