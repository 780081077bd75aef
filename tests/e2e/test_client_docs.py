"""The examples in the pages about the namespace and its clients."""

import subprocess
import sys

import pytest

from tgfs_testing import SOURCE_DIRECTORY, extract_code_blocks, run_docs_page


def test_write_a_tool(session, require_fuse):
    output = run_docs_page("docs/write-a-tool.md", session)
    assert "1 of 512 ranks are in" in output
    assert "exit status 3" in output


@pytest.mark.parametrize(
    ("page", "language", "expected"),
    [
        ("namespace", "sh", "\n0-511\n"),
        ("clients", "sh", "sim\ncomplete"),
        ("clients", "python", "complete: 512 members; ok: 0-511"),
        ("write-a-tool", "python", "sim"),
    ],
)
def test_code_blocks(cluster, page, language, expected):
    interpreter = ["bash", "-ec"] if language == "sh" else [sys.executable, "-c"]
    code = "".join(extract_code_blocks(f"docs/{page}.md", language))
    environment = {**cluster.environment, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")}
    assert expected in subprocess.check_output(
        [*interpreter, code], cwd=cluster.mount, env=environment, text=True
    )
