"""Sets of ranks, nodes and other members."""

import array
import bisect
import contextlib
import ctypes
import errno
import functools
import itertools
import os
from collections.abc import Iterable, Iterator, Set

from tgfs._library import call_function, encode_string, take_string

Name = int | str
"""A name that is a decimal number without leading zeros, such as a rank, is an int."""

_MAX_REPR_LENGTH = 60


def _normalize_name(name: Name) -> Name:
    if isinstance(name, str) and name.isdigit() and name.isascii() and (name[0] != "0" or name == "0"):
        return int(name)
    return name


def _are_numbers(names: Iterable[Name]) -> bool:
    return set(map(type, names)) <= {int}


def _expand_numbers(text: str) -> "array.array[int] | None":
    """Return the ascending numbers, or None if `text` has another name."""
    count = ctypes.c_size_t()
    try:
        pointer = call_function("tgfs_expand_numbers", text, ctypes.byref(count))
    except OSError as error:
        if error.errno != errno.EDOM:
            raise
        return None
    numbers = array.array("Q")
    numbers.frombytes(ctypes.string_at(pointer, count.value * numbers.itemsize))
    call_function("free", pointer)
    return numbers


def _expand_names(text: str) -> list[str]:
    pointer = call_function("tgfs_expand_set", text)
    expanded = pointer.contents
    data = ctypes.string_at(expanded.names[0], expanded.byte_count) if expanded.name_count else b""
    call_function("tgfs_free_names", pointer)
    return os.fsdecode(data).split("\0")[:-1]


class NameSet(Set[Name]):
    """An immutable set that works with Python's own sets. `str` gives the folded form, as selectors take it.

    >>> str(NameSet("0-15,32") - {3})
    '0-2,4-15,32'
    """

    def __init__(self, names: str | Iterable[Name] = "") -> None:
        """`names` is folded text, such as "cn[001-128]", which is expanded at first use, or the names."""
        if isinstance(names, (bytes, bytearray, memoryview)):
            raise TypeError(f"names must be text or an iterable of names, got {type(names).__name__}")
        if isinstance(names, str):
            self.__dict__["_text"] = names
        else:
            items = list(names)
            self.__dict__["_numbers"] = None
            self.__dict__["_names"] = dict.fromkeys(
                sorted(items) if _are_numbers(items) else map(_normalize_name, items)
            )

    # An object for each rank would take ten times as long as the read.
    @functools.cached_property
    def _numbers(self) -> "array.array[int] | None":
        return _expand_numbers(self._text)

    @functools.cached_property
    def _names(self) -> dict[Name, None]:
        if self._numbers is not None:
            return dict.fromkeys(self._numbers)
        return dict.fromkeys(map(_normalize_name, _expand_names(self._text)))

    @functools.cached_property
    def _text(self) -> str:
        if _are_numbers(self):
            with contextlib.suppress(OverflowError):
                numbers = array.array("q", map(int, self))
                if min(numbers, default=0) >= 0:
                    return take_string(call_function("tgfs_fold_numbers", *numbers.buffer_info()))
        names = (ctypes.c_char_p * len(self))(*(encode_string(str(name)) for name in self))
        return take_string(call_function("tgfs_fold_set", names, len(names)))

    # The inherited operators call __contains__ in Python for each name.
    def __and__(self, other: Iterable[Name]) -> "NameSet":
        return NameSet(filter(_convert_to_name_set(other)._names.__contains__, self))

    def __sub__(self, other: Iterable[Name]) -> "NameSet":
        return NameSet(itertools.filterfalse(_convert_to_name_set(other)._names.__contains__, self))

    # The inherited ones would take each character of folded text for a name.
    def __or__(self, other: Iterable[Name]) -> "NameSet":  # type: ignore[override]
        return NameSet(itertools.chain(self, _convert_to_name_set(other)))

    __ror__ = __or__
    __rand__ = __and__

    def isdisjoint(self, other: Iterable[Name]) -> bool:
        return not self & other

    def __contains__(self, name: object) -> bool:
        name = _normalize_name(name) if isinstance(name, str) else name
        numbers = self._numbers
        if numbers is None or not isinstance(name, int):
            return name in self._names
        index = bisect.bisect_left(numbers, name)
        return index < len(numbers) and numbers[index] == name

    def __iter__(self) -> Iterator[Name]:
        return iter(self._names if self._numbers is None else self._numbers)

    def __len__(self) -> int:
        return len(self._names if self._numbers is None else self._numbers)

    def __hash__(self) -> int:
        return hash(frozenset(self))

    def __reduce__(self) -> tuple[type["NameSet"], tuple[str]]:
        return NameSet, (self._text,)

    def __str__(self) -> str:
        return self._text

    def __format__(self, specification: str) -> str:
        return format(self._text, specification)

    def __repr__(self) -> str:
        if len(self._text) <= _MAX_REPR_LENGTH:
            return f"NameSet({self._text!r})"
        return f"<NameSet of {len(self)} names: {self._text[:_MAX_REPR_LENGTH].rpartition(',')[0]},...>"


def _convert_to_name_set(names: Iterable[Name]) -> NameSet:
    return names if isinstance(names, NameSet) else NameSet(names)
