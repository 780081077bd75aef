# Hung session directory blocks plugin

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A plug-in read timed out while only the daemons' logs hung.

**Cause.** The fork closed copies of the log's descriptor, and each close waits for the file server.

**Fix.** A plug-in writes to a memory file instead of a regular one, and the daemon copies that after each request.

**Test.** `tests/cases/filters/hung_session_directory_blocks_plugin.sh`.
