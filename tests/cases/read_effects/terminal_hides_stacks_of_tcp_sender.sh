#!/bin/bash
# perf_event_open is refused. A rank prints short lines to a pseudoterminal and writes large messages to a non-blocking TCP
# socket, as under Open MPI. No interrupt can shorten either, so it has a stack. With trigger=0 it sends no message.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <unistd.h>
static char message[30000];
int main(void) {
  for (;;) {
    for (volatile int index = 0; index < 2000000; index++);
    if (TRIGGER) write(0, message, sizeof message);
    write(1, "step\n", 5);
  }
}
END
python3 << 'END' &
import os, select, socket, subprocess
listener = socket.create_server(("127.0.0.1", 0))
sender = socket.create_connection(listener.getsockname())
sender.setblocking(False)
reader, writer = os.openpty()
subprocess.Popen("./program", stdin=sender, stdout=writer, env={"PMI_JOBID": "job", "PMI_RANK": "0", "PMI_SIZE": "1"})
descriptors, line_count = [reader, listener.accept()[0].detach()], 0
while True:
    for descriptor in select.select(descriptors, [], [])[0]:
        line_count += os.read(descriptor, 65536).count(b"\n")
    if line_count > 10:
        open("ready", "w").close()
END
wait_until has_files 1 ready
start_session_without_perf_events
for _ in 1 2 3; do run_tgfs read jobs/job/@all:timeout=20s/stack; expect_status 0; done
