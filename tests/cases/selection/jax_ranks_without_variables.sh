#!/bin/bash
# The arguments of jax.distributed.initialize make a job. A process that only imports JAX is no rank. JAX is a mock.
. "$CASE_COMMON"
mkdir -p jaxlib jax/_src
compile_c jaxlib/libjax_common.so -shared <<< ''
cat > jax/_src/distributed.py << 'END'
import ctypes, os, threading
ctypes.CDLL(os.path.abspath("jaxlib/libjax_common.so"))
threading.Thread(target=threading.Event().wait).start()
class State: process_id = 0; num_processes = 1; coordinator_address = None
global_state = State()
def initialize(address, size, rank):
    global_state.coordinator_address, global_state.process_id, global_state.num_processes = address, rank, size
END
cat > train.py << 'END'
import signal, sys
from jax._src import distributed
if sys.argv[1] != "alone": distributed.initialize("n1:1234", 2, int(sys.argv[1]))
open(f"ready.{sys.argv[1]}", "w").close()
signal.pause()
END
for argument in 0 1 alone; do start_process python3 train.py $argument; done
wait_until has_files 3 'ready.*'
start_session
expect_ranks "${rank_pids[@]:0:2}"
run_tgfs ls jobs
expect_equal jobs jax-n1-1234 "$output"
