"""The includes in src/ follow the table in docs/architecture.md."""

import re

from tgfs_testing import SOURCE_DIRECTORY


def test_each_directory_includes_only_earlier_ones():
    section = (SOURCE_DIRECTORY / "docs/architecture.md").read_text().partition("## Source layout")[2]
    names = re.findall(r"`(\w+)`", "".join(re.findall(r"(?m)^\|([^|]*)", section)))
    assert sorted(names) == sorted(path.name for path in (SOURCE_DIRECTORY / "src").iterdir())
    for index, name in enumerate(names):
        for path in (SOURCE_DIRECTORY / "src" / name).rglob("*.[ch]*"):
            included_names = set(re.findall(r'#include "(\w+)/', path.read_text()))
            assert included_names <= set(names[: index + 1]), path
