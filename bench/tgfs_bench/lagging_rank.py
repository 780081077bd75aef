"""The diagnosis of the training job when only the counts of collectives show the rank that lags."""

import argparse
import contextlib
import json
import time

from tgfs_bench.training import RANKS_PER_NODE, load_workload
from tgfs_testing import Json, Session
from tgfs_testing.model import check_equal


def make_workload(node_count: int, rank_count: int, lagging_rank: int) -> Json:
    """All ranks wait for their GPUs. The laggard's tensor-parallel group lags in the data-parallel ones."""
    workload = load_workload(node_count)
    job = workload["jobs"][0]
    job["rank_count"] = rank_count
    waiting_stack = job["stacks"][0]

    def make_stack(ranks: str, tensor_count: int, data_count: int) -> Json:
        groups = [
            {"collective_count": 1},
            {"member_count": RANKS_PER_NODE, "collective_count": tensor_count},
            {
                "member_count": rank_count // RANKS_PER_NODE,
                "member_stride": RANKS_PER_NODE,
                "collective_count": data_count,
            },
        ]
        return {**waiting_stack, "ranks": ranks, "process_groups": groups}

    first_peer = lagging_rank - lagging_rank % RANKS_PER_NODE
    peers = {*range(first_peer, first_peer + RANKS_PER_NODE)} - {lagging_rank}
    job["stacks"] = [
        make_stack("others", 20, 10),
        make_stack(",".join(map(str, sorted(peers))), 18, 9),
        make_stack(str(lagging_rank), 17, 9),
    ]
    return workload


def measure_lagging_rank(arguments: argparse.Namespace, node_count: int) -> Json:
    """The launch, and `tgfs diagnose` until it names the host of the one rank that lags."""
    rank_count = node_count * arguments.ranks_per_node
    lagging_rank = rank_count * 5 // 7
    figures: Json = {"nodes": node_count, "ranks": rank_count, "diagnose_s": []}
    with contextlib.closing(Session(arguments.tgfs.resolve())) as session:
        path = session.directory / "workload.json"
        path.write_text(json.dumps(make_workload(node_count, rank_count, lagging_rank)))
        start = time.perf_counter()
        session.start("--workload", path, *arguments.up_arguments, mount=False)
        figures["launch_s"] = round(time.perf_counter() - start, 2)
        for _ in range(arguments.samples):
            start = time.perf_counter()
            diagnosis = session.run_json("diagnose", "--format", "json")["diagnosis"]
            figures["diagnose_s"].append(round(time.perf_counter() - start, 2))
            check_equal("the suspects", diagnosis["suspect_members"], str(lagging_rank))
            check_equal("the hosts", diagnosis["hosts"], f"sim{lagging_rank // arguments.ranks_per_node}")
    return figures
