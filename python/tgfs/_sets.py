"""Sets of ranks, nodes and other members."""

import ctypes
import functools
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


class NameSet(Set[Name]):
    """An immutable set that works with Python's own sets. `str` gives the folded form, as selectors take it.

    >>> str(NameSet("0-15,32") - {3})
    '0-2,4-15,32'
    """

    def __init__(self, names: str | Iterable[Name] = "") -> None:
        """`names` is folded text, such as "cn[001-128]", which is expanded at first use, or the names."""
        if isinstance(names, str):
            self.__dict__["_text"] = names
        else:
            self.__dict__["_names"] = dict.fromkeys(map(_normalize_name, names))

    @functools.cached_property
    def _names(self) -> dict[Name, None]:
        pointer = call_function("tgfs_expand_set", self._text)
        expanded = pointer.contents
        data = ctypes.string_at(expanded.names[0], expanded.byte_count) if expanded.name_count else b""
        call_function("tgfs_free_names", pointer)
        return dict.fromkeys(map(_normalize_name, os.fsdecode(data).split("\0")[:-1]))

    @functools.cached_property
    def _text(self) -> str:
        names = (ctypes.c_char_p * len(self))(*(encode_string(str(name)) for name in self))
        return take_string(call_function("tgfs_fold_set", names, len(names)))

    def __contains__(self, name: object) -> bool:
        return (_normalize_name(name) if isinstance(name, str) else name) in self._names

    def __iter__(self) -> Iterator[Name]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def __hash__(self) -> int:
        return hash(frozenset(self._names))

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
