"""Every relative link in the Markdown pages names an existing file and heading."""

import re
from collections import Counter

from tgfs_testing import SOURCE_DIRECTORY
from tgfs_testing.docs import list_links, read_prose

PAGES = [page for name in (".", "docs", "journal") for page in sorted((SOURCE_DIRECTORY / name).glob("*.md"))]


def list_anchors(page):
    """Return the anchors that GitHub gives the headings of `page`."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(page))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{name}-{index}" if index else name for name, count in counts.items() for index in range(count)}


def test_every_link_has_a_target():
    broken_links = [
        f"{page.relative_to(SOURCE_DIRECTORY)}: {target.name}#{anchor}"
        for page in PAGES
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_every_page():
    targets = {target for target, _ in list_links(SOURCE_DIRECTORY / "README.md")}
    assert set((SOURCE_DIRECTORY / "docs").resolve().glob("*.md")) - targets == set()


def test_every_image_is_used():
    targets = {target for page in PAGES for target, _ in list_links(page)}
    assert set((SOURCE_DIRECTORY / "docs/images").resolve().iterdir()) - targets == set()
