#!/bin/bash
# A keyword option of type bytes, the type of ContentClass.content, is used as those bytes or refused. It must not become
# the text "b'ERROR'", which gives a complete result without a match. Lists and compiled patterns have the same cause.
. "$CASE_COMMON"
trigger=1

mkdir export
echo 'ERROR: disk full' > export/app.log
start_session --simulate 2 --export app=export
if ((trigger)); then pattern='b"ERROR"'; else pattern='"ERROR"'; fi
run_command python3 -c "import tgfs
print(tgfs.Session().read('nodes/@all/files/app/app.log', filter='count', pattern=$pattern).data)"
expect_output "'line_count': 2"
run_command python3 -c "import re, tgfs
tgfs.Session().read('nodes/@all/files/app/app.log', filter='count', pattern=re.compile('ERROR'))"
expect_output 'TypeError: option pattern'
