#!/bin/bash
# If the main thread only runs an event loop, the default stack continues in the thread that runs the program.
. "$CASE_COMMON"
cat > worker.py << 'END'
import asyncio, os, threading
rank = int(os.environ["PMI_RANK"])
def load_batch(): os.read(os.pipe()[0], 1)
def train(): load_batch() if rank == 1 else threading.Event().wait()
async def serve():
    if rank != 3: threading.Thread(target=train).start()
    open(f"ready.{rank}", "w").close()
    await asyncio.Future()
asyncio.run(serve())
END
start_job 4 python3 worker.py
wait_until has_files 4 'ready.*'
wait_until_idle
start_session
read_stacks
expect_class_count 3
expect_output 'epoll_wait;\[working thread\];.*;train;load_batch;.* 1$'
expect_output 'epoll_wait;\[working thread\];.*;train;Event.wait;.* 2$'
expect_output 'epoll_wait 1$'
read_stacks --no-cut
expect_class_count 1
