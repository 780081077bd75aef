"""A directory for each simulated node, to export."""

import os
import stat
from pathlib import Path


class NodeDirectories:
    """Creates `root/sim0`, `root/sim1` and so on."""

    def __init__(self, root: Path, node_count: int) -> None:
        self.template = f"{root}/{{node}}"
        self.paths = [root / f"sim{index}" for index in range(node_count)]
        for path in self.paths:
            path.mkdir()

    def write_files(self, name: str, text: str) -> None:
        """Write the file `name` on every node. `{node}` in `text` becomes the node's name."""
        for path in self.paths:
            (path / name).write_text(text.replace("{node}", path.name))

    def read_files(self, name: str) -> list[bytes]:
        return [(path / name).read_bytes() for path in self.paths]


def describe_tree(root: Path) -> dict[str, tuple[str, bytes | None]]:
    """Return the mode of each path below `root`, with its content or the target of its symbolic link."""

    def read_content(path: Path) -> bytes | None:
        if path.is_symlink():
            return bytes(path.readlink())
        return None if path.is_dir() else path.read_bytes()

    return {
        str(path.relative_to(root)): (stat.filemode(path.lstat().st_mode), read_content(path))
        for directory, directory_names, file_names in os.walk(root)
        for path in (Path(directory, name) for name in directory_names + file_names)
    }
