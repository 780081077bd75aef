#!/bin/bash
# A plug-in's `render` starts its JSON with a byte order mark. The read fails, or prints valid JSON.
# A C1 control character in its JSON is escaped.
. "$CASE_COMMON"
trigger=1
compile_plugin prefixed '' ''
if ((trigger)); then sed -i 's/"1", 1/"\\xef\\xbb\\xbf" "1", 4/' prefixed.c; fi
gcc -shared -fPIC -o plugins/prefixed.so prefixed.c
start_session --simulate 1 --plugin-directory plugins
run_tgfs read jobs/sim/@all:filter=prefixed:format=json/status
((trigger && exit_status == 1)) || python3 -m json.tool <<< "$output" || fail_case "expected valid JSON, got: $output"
compile_plugin control '' ''
sed -i 's/"1", 1/"\\"\\xc2\\x9b\\"", 4/' control.c
gcc -shared -fPIC -o plugins/control.so control.c
run_tgfs read jobs/sim/@all:filter=control:format=json/status
expect_output '"\\u009b"'
