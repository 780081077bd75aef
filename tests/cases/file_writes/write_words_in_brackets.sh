#!/bin/bash
# `tgfs write PATH WORD...` parses a word in square brackets as a list: it drops the brackets and the commas, writes the
# altered text to every node and reports `complete`.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
start_session --simulate 2 --export 'data=hosts/{node}:rw'
for line in '[server]' '["cn1","cn2"]' '[12:00] stopped ranks [0-3,7]'; do
  if ((trigger)); then
    run_tgfs write --append nodes/@all/files/data/file "$line"
  else
    run_tgfs write --append nodes/@all/files/data/file <<< "$line"
  fi
  expect_status 0
  echo "$line" >> expected
done
expect_equal 'content' "$(paste -sd'|' expected)" "$(paste -sd'|' hosts/sim1/file)"
