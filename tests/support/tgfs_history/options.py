"""What the clients of one recording share."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class RecorderOptions:
    """With `mount`, the clients of even index use it. All others use libtgfs on the directory `session`."""

    output_directory: Path
    session: Path | None = None
    mount: Path | None = None
    job: str = "sim"
    has_real_processes: bool = False
    pair_count: int = 0  # See probes.PAIRS_NAME.
    duration_s: float = 30
    client_count: int = 4
    interval_s: float = 0.05  # The mean delay between the calls of one client.
    timeouts_s: Sequence[float] = (5,)
    early_share: float = 0  # Of the opens, which then have stragglers=skip.
    seed: int = 0


@dataclass(frozen=True)
class Job:
    """`run_id` starts each mark and group name. `selections` are few, which bounds the distinct histories."""

    run_id: str
    rank_count: int
    selections: list[str]

    def resolve_ranks(self, ranks: str) -> str:
        return f"0-{self.rank_count - 1}" if ranks == "all" else ranks
