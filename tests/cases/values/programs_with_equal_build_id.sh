#!/bin/bash
# Three programs differ only in the name of a function, so GNU ld gives them one build ID. Each rank shows its own name, and
# a copy shares the label of its original. With trigger=0 the build IDs differ.
. "$CASE_COMMON"
trigger=1
link_options=()
((trigger)) || link_options=('-Wl,--build-id=uuid')
for name in sea ice air; do
  compile_c program "${link_options[@]}" <<< "void solve_$name(void) { pause(); } int main(void) { solve_$name(); }"
  mv program $name
done
cp ice ice_copy
programs=(sea ice air ice_copy)
for rank in {0..3}; do start_rank "$rank" 4 "./${programs[rank]}"; done
wait_until_idle
start_session
read_stacks --timeout 30s
expect_class_count 3
for class in 'sea.* 1' 'ice.* 2' 'air.* 1'; do expect_output "solve_$class$"; done
reject_output '#'
