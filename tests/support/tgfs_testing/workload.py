"""A seeded generator of workload files."""

from typing import Any

import numpy as np

from tgfs_testing.model import Json
from tgfs_testing.ranges import Integers, fold_ranges

LAYOUTS = ("scattered", "runs")
PLACEMENTS = ("block", "cyclic", "uneven")
FRAME_BYTES = 64


def generate_frames(stack_index: int, stack_bytes: int) -> list[str]:
    """Return the frames of one stack. Stacks branch on the bits of `stack_index` in their inner frames."""
    depth = max(1, stack_bytes // FRAME_BYTES)
    names = (
        f"ocean::stage_{level}::integrate_{stack_index >> (depth - 1 - level) // 4}_"
        for level in range(depth)
    )
    return ["main", *(name.ljust(FRAME_BYTES - 1, "x") for name in names)]


def _fold_by_label(labels: Integers, label_count: int) -> list[str]:
    """Return for each label the range list of the indexes that have it."""
    boundaries = np.bincount(labels, minlength=label_count).cumsum()[:-1]
    return [fold_ranges(indexes) for indexes in np.split(np.argsort(labels, kind="stable"), boundaries)]


def generate_job(
    node_count: int,
    rank_count: int,
    *,
    name: str = "sim",
    stack_count: int = 40,
    stack_bytes: int = 4096,
    layout: str = "scattered",
    placement: str = "block",
    has_distinct_stacks: bool = False,
    delays_ms: dict[int, int] | None = None,
    seed: int = 1,
) -> Json:
    """Return one job, whose stacks have Zipf frequencies.

    `layout` is one of LAYOUTS and `placement` one of PLACEMENTS. "uneven" gives the nodes exponentially
    distributed rank counts, including zero. `has_distinct_stacks` adds a frame that holds the rank.
    `delays_ms` maps a rank to the duration of each of its file operations.
    """
    generator = np.random.default_rng(seed)
    frequencies = 1 / np.arange(1, stack_count + 1)
    stack_indexes = generator.choice(stack_count, rank_count, p=frequencies / frequencies.sum())
    if layout == "runs":
        stack_indexes.sort()
    last_frames = ["load_block_{rank}"] if has_distinct_stacks else []
    job: Json = {
        "name": name,
        "rank_count": rank_count,
        "placement": placement,
        "stacks": [
            {"ranks": ranks, "frames": generate_frames(index, stack_bytes) + last_frames}
            for index, ranks in enumerate(_fold_by_label(stack_indexes, stack_count))
            if ranks
        ],
        "fields": {"rss_kb": {"base": 250_000, "multiplier": 104_729 + seed, "modulus": 99_991}},
        "delays": [{"ranks": str(rank), "delay_ms": delay} for rank, delay in (delays_ms or {}).items()],
    }
    if placement == "uneven":
        node_indexes = generator.choice(node_count, rank_count, p=generator.dirichlet(np.ones(node_count)))
        job["placement"] = _fold_by_label(np.sort(node_indexes), node_count)
    return job


def generate_workload(
    node_count: int = 16,
    ranks_per_node: int = 32,
    *,
    initial_node_count: int | None = None,
    job_count: int = 1,
    seed: int = 1,
    **job_options: Any,
) -> Json:
    """Return a workload with the jobs `sim`, `sim2`, `sim3`, ... `job_options` go to generate_job."""
    names = ["sim", *(f"sim{number}" for number in range(2, job_count + 1))]
    jobs = [
        generate_job(node_count, node_count * ranks_per_node, name=name, seed=seed + index, **job_options)
        for index, name in enumerate(names)
    ]
    return {"node_count": node_count, "initial_node_count": initial_node_count or node_count, "jobs": jobs}
