#!/bin/bash
# `tgfs cp -r` copies a tree with read-only files, as a git repository has, into a new directory that 16 nodes share.
# Nothing fails or pauses, so it must name all nodes as having the tree, and exit with 0. With trigger=0 the files are
# writable.
. "$CASE_COMMON"
trigger=1
mkdir /dev/shm/shared objects
for number in {1..100}; do echo "$number" > "objects/$number"; done
chmod "$( ((trigger)) && echo 444 || echo 644)" objects/*
start_session --simulate 16 --ranks-per-node 1 --export data=/dev/shm/shared:rw
run_tgfs cp -r objects data/
diff -r objects /dev/shm/shared/objects
expect_output 'to sim\[0-15\]$'
expect_status 0
