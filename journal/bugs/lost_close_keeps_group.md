# The group of a killed idle client stays open

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A client that was idle during a replacement and was then killed kept its group for an hour.

**Cause.** The successor had no connection of the client, and did not know its process.

**Fix.** The journal has the processes of the local clients with open files, and the successor polls them. A gateway reports the end of a remote client.

**Test.** `tests/cases/takeover/lost_close_keeps_group.sh`, and `tests/cases/remote_clients/files_end_with_client_only.sh`.
