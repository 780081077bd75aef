#!/bin/bash
# `tgfs share --export NAME` allows reads of that export, and `tgfs diff -q` compares files of any size. For a guest,
# `diff -q` and the built-in `filter=digest` give EACCES, and plain `diff` ends at 2 MiB, so it cannot compare a larger
# file. With trigger=0 the owner compares.
trigger=1
. "$CASE_COMMON"
mkdir data
head -c 3M /dev/zero > data/input
start_session --simulate 2 --export "data=$PWD/data"
run_tgfs share --job sim --export data --expires 1h -o guest.tgfs
expect_status 0
options=()
if ((trigger)); then options=(--connect guest.tgfs); fi
run_tgfs "${options[@]}" diff -q data/input
expect_status 0
