"""Time `tgfs stacks`, cold and warm, on hosts with spinning ranks. Each session prints one line of JSON."""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from tgfs_testing import TGFS_PROGRAM, Json, Session, WrongAnswerError
from tgfs_testing.namespace_hosts import NamespaceHosts

RANKS_PER_HOST = 2
EARLY_READ_COUNT = 5
WARM_READ_COUNT = 50
# Each rank spins on 200 lines, 20 calls deep, so reads with lines keep meeting new addresses.
LOOP = "for (;;) {\n" + "".join(f"sink += sink * {factor};\n" for factor in range(200)) + "}"
SOURCE = f"""#include <stdlib.h>
volatile long sink;
__attribute__((noipa)) void spin_alone(void) {{ {LOOP} }}
__attribute__((noipa)) void spin_together(void) {{ {LOOP} }}
__attribute__((noipa)) void descend(int depth, int rank) {{
  if (depth > 0) descend(depth - 1, rank); else if (rank == 1) spin_alone(); else spin_together();
  ++sink;
}}
int main(void) {{ descend(20, atoi(getenv("PMI_RANK"))); }}
"""


def time_read(session: Session, options: list[str], rank_count: int) -> float:
    start_time = time.perf_counter()
    output = session.run("stacks", "spin", "--format", "folded", *options).stdout
    elapsed_ms = (time.perf_counter() - start_time) * 1000
    for function, expected_count in (("spin_alone", 1), ("spin_together", rank_count - 1)):
        frame = f";{function} at spin.c:" if options else f";{function} "
        if sum(int(line.split()[-1]) for line in output.splitlines() if frame in line) != expected_count:
            raise WrongAnswerError(f"expected {expected_count} ranks in {function}: {output}")
    return elapsed_ms


def measure_session(tgfs: Path, program: Path, host_count: int, options: list[str]) -> Json:
    rank_count = host_count * RANKS_PER_HOST
    with contextlib.closing(Session(tgfs)) as session, contextlib.closing(NamespaceHosts(session)) as hosts:
        for first_rank in range(0, rank_count, RANKS_PER_HOST):
            ranks = range(first_rank, first_rank + RANKS_PER_HOST)
            hosts.start_host(
                "".join(
                    f"PMI_JOBID=spin PMI_SIZE={rank_count} PMI_RANK={rank} {program} &\n" for rank in ranks
                )
            )
        hosts.wait_until_joined()
        times_ms = [time_read(session, options, rank_count) for _ in range(WARM_READ_COUNT)]
        byte_count = hosts.get_counter("received_bytes")
        warm_times_ms = [time_read(session, options, rank_count) for _ in range(WARM_READ_COUNT)]
        return {
            "cold_ms": round(times_ms[0], 1),
            "early_p50_ms": round(statistics.median(times_ms[1 : 1 + EARLY_READ_COUNT]), 1),
            "warm_p50_ms": round(statistics.median(warm_times_ms), 2),
            "warm_bytes": (hosts.get_counter("received_bytes") - byte_count) // WARM_READ_COUNT,
        }


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/symbols/run", description=__doc__)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--tgfs", type=Path, default=TGFS_PROGRAM)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "spin.c").write_text(SOURCE)
        subprocess.run(["gcc", "-O2", "-g", "spin.c", "-o", "spin"], cwd=directory, check=True)
        for has_lines in (False, True):
            options = ["--lines"] if has_lines else []
            figures = measure_session(
                arguments.tgfs.resolve(), Path(directory, "spin"), arguments.hosts, options
            )
            print(json.dumps({"has_lines": has_lines} | figures), flush=True)


if __name__ == "__main__":
    main()
