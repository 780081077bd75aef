# Tls key never updated

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A link used one AES-GCM key without a limit.

**Cause:** Nothing called `SSL_key_update`.

**Fix:** Each direction updates its key after 2^23 records.

**Test:** `TlsStreamTest.UpdatesItsKeyAlsoWhileTheSocketIsFull`
