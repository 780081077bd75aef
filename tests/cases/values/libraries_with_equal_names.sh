#!/bin/bash
# Two ranks wait in different functions `solve` of two unrelated libraries, ocean/libmodel.so and ice/libmodel.so, each
# built from its own model.c. Different functions have different labels, so the ranks form two classes.
. "$CASE_COMMON"
trigger=1
if ((trigger)); then source_name=model; else source_name=ice_model; fi
mkdir ocean ice
compile_c ocean/model -g -shared -fPIC <<< 'int salinity; void mix_layers(void) { salinity++; } void solve(void) { mix_layers(); pause(); }'
compile_c ice/$source_name -g -shared -fPIC <<< 'double thickness[99]; void solve(void) { for (int cell = 0; cell < 99; cell++) thickness[cell] = pause(); }'
mv ocean/model ocean/libmodel.so
mv ice/$source_name ice/libmodel.so
compile_c program -g -Locean -lmodel <<< 'int main(void) { solve(); }'
start_rank 0 2 LD_LIBRARY_PATH=ocean ./program
start_rank 1 2 LD_LIBRARY_PATH=ice ./program
wait_until_idle
start_session
read_stacks
expect_status 0
expect_class_count 2
