# A large write broke its links

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** Each write of 512 KiB on a slow network needed a retry for nearly every node.

**Cause:** Sharing a suffix could leave a first element shorter than the TLS record that was pending, and OpenSSL refused the
repeated call.

**Fix:** The first 16 KiB are never shared.

**Test:** `tests/cases/budgets/large_write_breaks_links.sh`.
