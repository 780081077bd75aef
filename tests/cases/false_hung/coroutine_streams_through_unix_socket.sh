#!/bin/bash
# A coroutine sends 2 MB/s through a Unix socket, for which Linux has no counter. The job is progressing. With trigger=0 it uses TCP.
. "$CASE_COMMON"
trigger=1
cat > program.py << 'END'
import asyncio, os, socket, sys
async def receive_blocks(reader, writer):
    while await reader.read(1 << 16): open("ready", "w").close()
async def main():
    family, address = (socket.AF_UNIX, "socket") if sys.argv[1] == "1" else (socket.AF_INET, ("127.0.0.1", 5000))
    if os.environ["PMI_RANK"] == "0":
        server = await asyncio.start_server(receive_blocks, sock=socket.create_server(address, family=family))
        open("listening", "w").close()
        await server.serve_forever()
    client = socket.socket(family)
    client.connect(address)
    _, writer = await asyncio.open_connection(sock=client)
    while True:
        writer.write(os.urandom(1 << 16))
        await writer.drain()
        await asyncio.sleep(0.03)
asyncio.run(main())
END
start_rank 0 2 python3 program.py $trigger
wait_until test -e listening
start_rank 1 2 python3 program.py $trigger
wait_until test -e ready
start_session
run_tgfs diagnose job
expect_output '^progressing'
