# Hung session directory after plugin read

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After a plug-in read, a hung session directory blocked the front end and the node server, so `resume` never
returned.

**Cause.** Their event loops awaited the exit of an idle plug-in process, which flushed the log.

**Fix.** The process [has no descriptor of the log](hung_session_directory_blocks_plugin.md), and [a blocked exit is not
awaited](idle_plugin_with_hung_file_blocks_node_server.md).

**Test.** `tests/cases/filters/hung_session_directory_after_plugin_read.sh`.
