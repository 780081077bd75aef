"""Range lists such as `0-15,32-62/2` and name sets such as `sim[0-3],login1`."""

import itertools
import re
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]


def to_array(values: Iterable[int]) -> Integers:
    return values if isinstance(values, np.ndarray) else np.fromiter(values, dtype=np.int64)


def expand_ranges(text: str) -> Integers:
    """Return the values of a range list in order, with duplicates. Vectorized: lists reach 15 MB."""
    if not text:
        return np.empty(0, dtype=np.int64)
    if not re.fullmatch(r"(?:,\d++(?:-\d++(?:/\d++)?+)?+)++", "," + text):
        raise ValueError(f"not a range list: {text[:80]!r}")
    numbers = np.fromstring(text.replace("-", ",").replace("/", ","), dtype=np.int64, sep=",")
    # separators[i] precedes numbers[i].
    separators = np.frombuffer(f",{text},,".encode().translate(None, b"0123456789"), dtype=np.uint8)
    indexes = np.flatnonzero(separators[:-2] == ord(","))
    firsts = numbers[indexes]
    lasts = numbers[indexes + (separators[indexes + 1] == ord("-"))]
    steps = np.where(separators[indexes + 2] == ord("/"), numbers.take(indexes + 2, mode="clip"), 1)
    lengths = (lasts - firsts) // steps + 1
    offsets = np.arange(lengths.sum()) - np.repeat(lengths.cumsum() - lengths, lengths)
    values: Integers = np.repeat(firsts, lengths) + offsets * np.repeat(steps, lengths)
    return values


def parse_rank_set(text: str) -> set[int]:
    return set(expand_ranges(text).tolist())


def fold_ranges(values: Iterable[int]) -> str:
    """Return the range list of the distinct `values`."""
    ordered = np.unique(to_array(values))
    firsts = ordered[np.diff(ordered, prepend=-2) != 1].tolist()
    lasts = ordered[np.diff(ordered, append=-2) != 1].tolist()
    runs = zip(firsts, lasts, strict=True)
    return ",".join(f"{first}-{last}" if first < last else str(first) for first, last in runs)


def expand_names(text: str) -> list[str]:
    """Return the names of a set in order, with duplicates. Zero padding inside brackets is kept."""
    names: list[str] = []
    for item in re.findall(r"(?:\[[^\]]*\]|[^,\[])+", text):
        if re.fullmatch(r"\d+-\d+(/\d+)?", item):
            item = f"[{item}]"
        parts = re.split(r"\[([^\]]*)\]", item)
        choices = [_expand_padded(part) if index % 2 else [part] for index, part in enumerate(parts)]
        names += map("".join, itertools.product(*choices))
    return names


def _expand_padded(text: str) -> list[str]:
    return [
        str(value).zfill(len(item.partition("-")[0]))
        for item in text.split(",")
        for value in expand_ranges(item)
    ]
