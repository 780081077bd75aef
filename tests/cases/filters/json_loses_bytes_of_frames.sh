#!/bin/bash
# JSON keeps every byte, also of the frames of `tree` and the `fields` of `top`, so two different Latin-1 lines differ.
# With trigger=0 the lines are UTF-8.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1}
letters=('\xc3\xa9' '\xc3\xa8')
if ((trigger)); then letters=('\xe9' '\xe8'); fi
for index in 0 1; do printf 'size: 1\nname: caf%b\n' "${letters[index]}" > "hosts/sim$index/record"; done
start_session --simulate 2 --export 'data=hosts/{node}'
for options in filter=tree filter=top:field=size:fields=name; do
  for node in sim0 sim1; do
    tgfs read "nodes/@$node:$options:format=json/files/data/record" | sed -n "/\"result\"/,\${s/$node//;p}" > "$node.json"
  done
  ! cmp -s sim0.json sim1.json || fail_case "$options gives equal JSON for different bytes: $(< sim0.json)"
done
