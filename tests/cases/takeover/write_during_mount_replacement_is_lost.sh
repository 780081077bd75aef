#!/bin/bash
# The mount's process crashes and is replaced, while a program saves files with the usual makedirs, write and fsync.
# Each save must fail or reach the node. With trigger=0 nothing crashes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
start_mounted_session --simulate 1 --export "data=$PWD/export:rw"
python3 - << 'END' > lost_count &
import itertools, os
lost_count = 0
for number in itertools.takewhile(lambda _: not os.path.exists("is_done"), itertools.count()):
    try:
        os.makedirs("mnt/nodes/sim0/files/data/results", exist_ok=True)
        with open(f"mnt/nodes/sim0/files/data/results/{number}", "w") as file:
            file.write("result\n")
            file.flush()
            os.fsync(file.fileno())
    except OSError:
        continue
    lost_count += not os.path.exists(f"export/results/{number}")
print(lost_count)
END
writer_pid=$!
for _ in {1..8}; do
  sleep 1.5
  mount_pid=$(find /proc/[0-9]*/fd -lname /dev/fuse 2> /dev/null | cut -d/ -f3 | sort -u)
  if ((trigger)) && [[ $mount_pid ]]; then kill -KILL $mount_pid; fi
done
sleep 1
touch is_done
wait $writer_pid
expect_equal 'confirmed files that the node lacks' 0 "$(< lost_count)"
