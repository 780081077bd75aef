#!/bin/bash
# No relay of `tgfs sim join` has more children than --fan-out.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then nodes_per_machine=16; else nodes_per_machine=4; fi
options=(--simulate 32 --ranks-per-node 2 --fan-out 4)
start_session "${options[@]}" --front-end-only --listen 127.0.0.1:7000
for ((first = 0; first < 32; first += nodes_per_machine)); do
  run_tgfs sim join "sim[$first-$((first + nodes_per_machine - 1))]" "${options[@]}" \
    --join 127.0.0.1:7000 --key-file session/key --session "machine$first"
  expect_status 0
done
run_tgfs status --wait 20s
expect_status 0
get_max_child_count() { tgfs topology | awk 'NR > 1 && ++counts[$5] > max {max = counts[$5]} END {print max}'; }
poll_until 10 eval '(($(get_max_child_count) <= 4))' || true
expect_at_most 'children of one daemon' 4 "$(get_max_child_count)"
