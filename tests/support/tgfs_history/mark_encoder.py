"""Delta encoding of `history` files, without which a record grows with the square of its duration."""

from tgfs_testing import Json

MAX_CACHED_CONTENT_COUNT = 2048


class MarkEncoder:
    """Keeps only the lines that start with `mark_prefix`. The empty list of marks has the identifier ""."""

    def __init__(self, identifier_prefix: str, mark_prefix: str) -> None:
        self._identifier_prefix, self._mark_prefix = identifier_prefix, mark_prefix
        self._identifiers: dict[str, str] = {}  # By content.
        self._content_count = 0

    def encode_classes(self, classes: list[Json]) -> dict[str, tuple[str, list[str]]]:
        """Replace each `content` by an identifier, and return the value of Event.new_contents."""
        definitions = {}
        self._identifiers = dict(list(self._identifiers.items())[-MAX_CACHED_CONTENT_COUNT:])
        longest_first = sorted(self._identifiers, key=len, reverse=True)
        for item in classes:
            content = item["content"]
            if content not in self._identifiers:
                prefix = next(filter(content.startswith, longest_first), "")
                lines = content[len(prefix) :].splitlines()
                identifier = self._identifiers.get(prefix, "")
                if marks := [line for line in lines if line.startswith(self._mark_prefix)]:
                    self._content_count += 1
                    definition = identifier, marks
                    identifier = f"{self._identifier_prefix}.{self._content_count}"
                    definitions[identifier] = definition
                self._identifiers[content] = identifier
            item["content"] = self._identifiers[content]
        return definitions
