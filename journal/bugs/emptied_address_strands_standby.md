# Emptied address strands standby

**Found by** the audit of the known bugs (a model), on d55b0bcb.

**Symptom.** After an emptied `address` file and a crash, the standby never found the successor.

**Cause.** The successor had another port, and only the standby opened links.

**Fix.** The primary probes its absent standby, which follows the probe's sender.

**Test.** `tests/cases/takeover/emptied_address_strands_standby.sh`.
