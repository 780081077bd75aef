#!/bin/bash
# Eight nodes share a directory. A job writes its next result as soon as the previous one is gone. A script saves each
# result and removes it with one `tgfs rm`. That must remove one file, and not the next result too. No daemon fails or
# pauses. bindfs stands for a network file system. With trigger=0 only one node removes.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -o entry_timeout=0,attr_timeout=0 storage remote
start_session --simulate 8 --ranks-per-node 1 --export "data=$PWD/remote:rw"
python3 - << 'END' &
import itertools, os, time
for number in itertools.count(1):
    with open("storage/next", "w") as file:
        file.write(f"{number}\n")
    while os.path.exists("storage/result"):
        time.sleep(0.0002)
    os.rename("storage/next", "storage/result")
END
for round in {1..100}; do
  sleep 0.02
  wait_until test -e storage/result
  cat storage/result >> saved_results
  tgfs rm -w "$( ((trigger)) && echo all || echo sim0)" data/result
done
expect_equal 'results that were deleted unsaved' 0 $(($(tail -1 saved_results) - 100))
