#!/bin/bash
# `tgfs write` writes a word in square brackets unchanged.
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
