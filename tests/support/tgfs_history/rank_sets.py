"""Set algebra on range lists, at a cost that depends on the number of ranges and not of ranks."""

import functools
from collections.abc import Iterable

import numpy as np

from tgfs_testing.ranges import Integers


@functools.lru_cache(maxsize=1 << 16)
def parse_intervals(text: str) -> Integers:
    """Return one row (first, last + 1) for each run of consecutive ranks in the range list `text`."""
    intervals: list[tuple[int, int]] = []
    for item in filter(None, text.split(",")):
        bounds, _, step = item.partition("/")
        first, _, last = bounds.partition("-")
        if step:
            intervals += ((rank, rank + 1) for rank in range(int(first), int(last) + 1, int(step)))
        else:
            intervals.append((int(first), int(last or first) + 1))
    return np.array(intervals, dtype=np.int64).reshape(-1, 2)


def count_ranks(text: str) -> int:
    """A rank that `text` repeats counts each time."""
    return int(np.diff(parse_intervals(text)).sum())


def sum_ranks(text: str) -> int:
    begins, ends = parse_intervals(text).T
    return int(((begins + ends - 1) * (ends - begins) // 2).sum())


def count_occurrences(ranks: Integers, texts: list[str]) -> Integers:
    """Return for each of `ranks` how many of the range lists `texts` have it."""
    begins, ends = np.sort(np.concatenate([parse_intervals(text) for text in ["", *texts]]), axis=0).T
    return np.searchsorted(begins, ranks, side="right") - np.searchsorted(ends, ranks, side="right")


class RankMasks:
    """Represents each of `texts` as a bit mask. A bit is a run of ranks that none of `texts` divides."""

    def __init__(self, texts: Iterable[str]) -> None:
        intervals = {text: parse_intervals(text) for text in {"", *texts}}
        self._boundaries = np.unique(np.concatenate(list(intervals.values())))
        self._masks: dict[str, int] = {}
        self._texts_with_duplicates: set[str] = set()
        size = len(self._boundaries)
        for text, rows in intervals.items():
            begins, ends = np.searchsorted(self._boundaries, rows).T
            depths = (np.bincount(begins, minlength=size) - np.bincount(ends, minlength=size)).cumsum()
            self._masks[text] = int.from_bytes(np.packbits(depths > 0, bitorder="little").tobytes(), "little")
            if (depths > 1).any():
                self._texts_with_duplicates.add(text)

    def get_union(self, *texts: str) -> int:
        union = 0
        for text in texts:
            union |= self._masks[text]
        return union

    def has_duplicates(self, *texts: str) -> bool:
        bit_count = sum(self._masks[text].bit_count() for text in texts)
        is_overlapping = bit_count != self.get_union(*texts).bit_count()
        return is_overlapping or not self._texts_with_duplicates.isdisjoint(texts)

    def get_first_rank(self, mask: int) -> int:
        return int(self._boundaries[(mask & -mask).bit_length() - 1])
