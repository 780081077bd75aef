#!/bin/bash
# A write after SEEK_END of equal members goes to their end, also if an RWF_APPEND write or a read of a report has left the file
# position there. An RWF_APPEND write with an offset leaves the file position as it is. With trigger=0 the last write is a pwrite.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
cat > writer.py << 'END'
import os, sys
trigger, mode = int(sys.argv[1]), sys.argv[2]
descriptor = os.open(f"mnt/nodes/@all:timeout=30s/files/data/{mode}", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"one ")
if mode == "append":
    os.lseek(descriptor, 0, os.SEEK_END)
    os.pwritev(descriptor, [b"two "], -1, os.RWF_APPEND)
else:
    report_size = len(os.read(descriptor, 4096))
    if mode == "report":
        os.pwrite(descriptor, b"two".ljust(report_size), 4)
    else:
        os.pwritev(descriptor, [b"xxx three"], 0, os.RWF_APPEND)
data, offset = (b"two", 4) if mode == "offset" else (b"three", os.lseek(descriptor, 0, os.SEEK_END))
os.write(descriptor, data) if trigger else os.pwrite(descriptor, data, offset)
END
for mode in append report offset; do run_command python3 writer.py $trigger $mode; done
expect_equal contents 'one two three,one two three,one two three' \
  "$(paste -d , hosts/sim1/{append,report,offset} | tr -s ' ' | cat -v)"
