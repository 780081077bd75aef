#!/bin/bash
# `tgfs diff` takes any path with a selector, and `-q` compares files of any size. Through a view or a named group, it
# transfers the contents instead of digests, so a file above 64 MiB fails with EFBIG on every node. With trigger=0 the
# same files are named through nodes/.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1}
truncate -s 100M hosts/sim{0,1}/model.bin
printf '[views.models]\nsubtree = "files/data"\n' > views.toml
start_session --simulate 2 --export 'data=hosts/{node}' --views views.toml
path=nodes/@all/files/data/model.bin
if ((trigger)); then path=views/models/model.bin/@all; fi
run_tgfs diff -q "$path"
expect_output '^identical: sim\[0-1\]'
