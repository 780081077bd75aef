"""Runs the commands of a Markdown page."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from tgfs_testing.locations import BUILD_DIRECTORY, SOURCE_DIRECTORY
from tgfs_testing.session import CommandError, Session

SKIP_MARKER = "<!-- not tested -->"


def extract_code_blocks(page: str | Path, language: str = "sh") -> list[str]:
    """Return the fenced `language` blocks of `page`, except those that directly follow SKIP_MARKER."""
    pattern = rf"({SKIP_MARKER}\s*)?^```{re.escape(language)}\n(.*?)^```"
    matches = re.findall(pattern, (SOURCE_DIRECTORY / page).read_text(), re.DOTALL | re.MULTILINE)
    return [code for marker, code in matches if not marker]


def run_docs_page(
    page: str | Path, session: Session, replacements: dict[str, str] | None = None, timeout_s: float = 240
) -> str:
    """Run the `sh` blocks of `page` as one `bash -e` script, and return its output and error output.

    `page` is relative to the source tree. The script runs in `session.directory`, which gets links to `build`
    and to the source tree's directories, with `tgfs` on the PATH. `replacements` edit the script first, for
    example to shrink a cluster. Background jobs of the script are terminated at the end.
    """
    script = "".join(extract_code_blocks(page))
    if not script:
        raise ValueError(f"{page} has no sh block")
    for old, new in (replacements or {}).items():
        if old not in script:
            raise ValueError(f"the commands of {page} do not contain {old!r}")
        script = script.replace(old, new)
    (session.directory / "build").symlink_to(BUILD_DIRECTORY)
    for name in ("bench", "docs", "examples", "include", "python"):
        (session.directory / name).symlink_to(SOURCE_DIRECTORY / name)
    # Background jobs share the file's offset, and can still write after the script has ended.
    output_path = session.directory / "page_output.txt"
    with output_path.open("a") as output_file:
        shell = subprocess.Popen(
            [
                "timeout",
                str(timeout_s),
                "bash",
                "-ec",
                f"trap 'echo \"failed: $BASH_COMMAND\"' ERR\n{script}",
            ],
            cwd=session.directory,
            env=session.environment,
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        exit_status = shell.wait()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    output = output_path.read_text()
    if exit_status != 0:
        raise CommandError(f"the commands of {page} exited with status {exit_status}:\n{output[-4000:]}")
    return output


def read_prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def list_links(page: Path) -> list[tuple[Path, str]]:
    """Return the file and the anchor, possibly empty, of each relative link of `page`."""
    text = re.sub(r"`[^`\n]*`", "", read_prose(page))
    links = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", text)
    return [((page.parent / name).resolve() if name else page, anchor) for name, anchor in links]
