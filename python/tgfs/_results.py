"""Results of reads, reports of writes, and listings. All of them can be compared and pickled."""

import base64
import json
from dataclasses import dataclass, fields
from typing import Any, NamedTuple

from tgfs._sets import Name, NameSet

_MAX_SUMMARY_LENGTH = 60
_MIN_LONG_SET_BYTES = 4096
_MEMBERS_PREFIX = b' "members": "'


def _abbreviate_text(text: str) -> str:
    return text if len(text) <= _MAX_SUMMARY_LENGTH else f"{text[:_MAX_SUMMARY_LENGTH]}..."


@dataclass(frozen=True)
class Outcomes:
    """The five sets that partition a group's membership."""

    ok: NameSet
    failed: NameSet
    timed_out: NameSet
    unknown: NameSet
    omitted: NameSet


@dataclass(frozen=True)
class MemberError:
    """Why `members` did not contribute. `error` is the name of an errno value, such as "ESRCH"."""

    members: NameSet
    nodes: NameSet
    error: str
    message: str


@dataclass(frozen=True)
class ContentClass:
    """The members that have one content."""

    count: int
    members: NameSet
    content: bytes

    @property
    def text(self) -> str:
        return self.content.decode(errors="replace")

    def __repr__(self) -> str:
        content = _abbreviate_text(repr(self.content))
        return f"ContentClass(count={self.count}, members={self.members!r}, content={content})"


@dataclass(frozen=True)
class TreeNode:
    """A frame of the call-prefix tree. `count` includes descendants; the stacks of `members` end here."""

    frame: str
    parent: int | None
    count: int
    members: NameSet


@dataclass(frozen=True)
class Event:
    """An event of `members`, such as the `kind` "killed" with the `detail` "SIGSEGV".

    `first_member` was seen to have it first, at `first_time` seconds since the epoch on its host.
    With `is_ordered`, all members are on that host, and its kernel has ordered their exits.
    """

    kind: str
    detail: str
    members: NameSet
    first_member: Name
    first_time: float
    is_ordered: bool = False


@dataclass(frozen=True)
class Result:
    """The result of a read, or the report of a write.

    `data` is the filter's output, computed from `members.ok`: ContentClass objects for `classes`, TreeNode
    objects for `tree`, Event objects for `events`, and otherwise parsed JSON in which each "members" is a
    NameSet.
    """

    operation: int
    is_complete: bool
    member_count: int
    members: Outcomes
    errors: list[MemberError]
    missing_nodes: NameSet
    missing_members: NameSet
    filter: str | None
    data: Any

    def _get_data(self, *filter_names: str) -> Any:
        if self.filter not in filter_names:
            raise ValueError(f"expected a result of filter {' or '.join(filter_names)}, got {self.filter}")
        return self.data

    @property
    def classes(self) -> list[ContentClass]:
        return list(self._get_data("classes"))

    @property
    def tree(self) -> list[TreeNode]:
        return list(self._get_data("tree"))

    @property
    def events(self) -> list[Event]:
        return list(self._get_data("events"))

    @property
    def value(self) -> int | float | None:
        number: int | float | None = self._get_data("sum", "min", "max")["value"]
        return number

    def __str__(self) -> str:
        sets = {
            **vars(self.members),
            "missing nodes": self.missing_nodes,
            "missing members": self.missing_members,
        }
        parts = (f"{label}: {_abbreviate_text(str(names))}" for label, names in sets.items() if str(names))
        status = "complete" if self.is_complete else "partial"
        return f"{status}: {self.member_count} members; {'; '.join(parts)}"


@dataclass(frozen=True)
class Status:
    """`size` is None for generated content."""

    is_directory: bool
    is_writable: bool
    size: int | None


class Entry(NamedTuple):
    """`name` is a path component: a leading `@` is doubled."""

    name: str
    is_directory: bool
    is_writable: bool


@dataclass(frozen=True)
class Listing:
    """`entries` lacks whatever only `missing_nodes` have."""

    entries: list[Entry]
    missing_nodes: NameSet

    @property
    def is_complete(self) -> bool:
        return not self.missing_nodes

    @property
    def names(self) -> list[str]:
        return [entry.name for entry in self.entries]


def _extract_long_sets(text: bytes) -> tuple[bytes, dict[str, str]]:
    """Replace each long value of "members" with a key, because the JSON parser is slow at those."""
    pieces: list[bytes] = []
    sets: dict[str, str] = {}
    copied_size = end = 0
    # A result of many short sets is left to the parser.
    for _ in range(len(text) // _MIN_LONG_SET_BYTES):
        start = text.find(_MEMBERS_PREFIX, end) + len(_MEMBERS_PREFIX)
        if start < len(_MEMBERS_PREFIX) or (end := text.find(b'"', start)) < 0:
            break
        if end - start >= _MIN_LONG_SET_BYTES and text.find(b"\\", start, end) < 0:
            pieces += text[copied_size:start], b"\\u0000%d" % len(sets)
            sets[f"\0{len(sets)}"] = str(memoryview(text)[start:end], "utf-8")
            copied_size = end
    return b"".join([*pieces, text[copied_size:]]), sets


def _parse_json(text: bytes) -> Any:
    short_text, sets = _extract_long_sets(text)

    def convert_members(item: dict[str, Any]) -> dict[str, Any]:
        if isinstance(members := item.get("members"), str):
            item["members"] = NameSet(sets.get(members, members))
        return item

    return json.loads(short_text, object_hook=convert_members)


def _get_content(item: dict[str, Any]) -> bytes:
    return str(item["content"]).encode() if "content" in item else base64.b64decode(item["content_base64"])


def parse_result(text: bytes) -> Result:
    """Parse a result or report in the format `json`."""
    report = _parse_json(text)
    filter_name, data = report.get("filter"), report.get("result")
    if filter_name == "classes":
        data = [ContentClass(item["count"], item["members"], _get_content(item)) for item in data or ()]
    elif filter_name == "tree":
        data = [
            TreeNode(item["frame"], item["parent"], item["count"], item["members"]) for item in data or ()
        ]
    elif filter_name == "events":
        data = [Event(**item | {"first_member": min(NameSet(item["first_member"]))}) for item in data]
    return Result(
        operation=report["operation"],
        is_complete=report["status"] == "complete",
        member_count=report["member_count"],
        members=Outcomes(*(NameSet(report["members"][field.name]) for field in fields(Outcomes))),
        errors=[
            MemberError(item["members"], NameSet(item["nodes"]), item["error"], item["message"])
            for item in report["errors"]
        ],
        missing_nodes=NameSet(report["missing_nodes"]),
        missing_members=NameSet(report["missing_members"]),
        filter=filter_name,
        data=data,
    )
