#!/bin/bash
# A write through a path with `offset=5` or `tail=3` is refused, or keeps the bytes before that range. With trigger=0 only the
# two forms with O_TRUNC and `offset` are tried.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
printf XX > input
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
commands=('tgfs write nodes/@all:offset=5/files/data/f XX' 'cp input mnt/nodes/@all:offset=5/files/data/f')
if ((trigger)); then
  commands+=('tgfs cp input nodes/@all:offset=5/files/data/f' 'tgfs write nodes/@all:tail=3/files/data/f XX'
    'dd if=input of=mnt/nodes/@all:offset=5/files/data/f conv=notrunc')
fi
losses=
for command in "${commands[@]}"; do
  echo 0123456789 > export/f
  run_command bash -c "$command"
  [[ $(< export/f) == 01234* ]] || losses+="$command: $(< export/f); "
done
expect_equal 'commands that lost the first bytes' '' "$losses"
