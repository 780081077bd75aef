# Fast reboot reports complete without nodes

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A front end that was back within 6 s without its directory said `complete` without the healthy nodes.

**Cause.** It waited 1 s for daemons that joined again only after 8 s.

**Fix.** Each front end with a fixed port probes up to five node servers, which join again after 0.75 s of silence. A new one
waits 1.5 s. A wait of over 8 s at each first start was the alternative.

**Test.** `tests/cases/takeover/fast_reboot_reports_complete_without_nodes.sh` and `reboot_with_top_relays_reports_complete.sh`.
