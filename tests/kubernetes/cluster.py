"""A real Kubernetes cluster of one node, in a user namespace that has no rights on the host."""

import hashlib
import json
import os
import platform
import shutil
import subprocess
import tarfile
from pathlib import Path

from tgfs_testing import root_file_systems, wait_until
from tgfs_testing.conda import get_conda_prefix
from tgfs_testing.locations import TGFS_PROGRAM, TGFSD_PROGRAM

FIRST_HOST_USER_ID = 2_000_000
IMAGES = {
    "busybox": root_file_systems.create_busybox_root,
    "glibc": root_file_systems.create_glibc_root,
    "shell-less": root_file_systems.create_shell_less_root,
}
NAMESPACE_OPTIONS = ["--mount", "--net", "--pid", "--ipc", "--uts"]


def build_image_archive(directory, name):
    """Return an archive in the format of `docker save`."""
    IMAGES[name](directory / "root")
    with tarfile.open(directory / "layer.tar", "w") as layer:
        layer.add(directory / "root", arcname=".")
    digest = hashlib.sha256((directory / "layer.tar").read_bytes()).hexdigest()
    configuration = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "os": "linux",
        "config": {"Env": ["PATH=/bin"], "Cmd": ["/bin/rank"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{digest}"]},
    }
    manifest = [{"Config": "config.json", "RepoTags": [f"test.invalid/{name}:1"], "Layers": ["layer.tar"]}]
    (directory / "config.json").write_text(json.dumps(configuration))
    (directory / "manifest.json").write_text(json.dumps(manifest))
    with tarfile.open(directory / "image.tar", "w") as archive:
        for member in ("layer.tar", "config.json", "manifest.json"):
            archive.add(directory / member, arcname=member)
    return directory / "image.tar"


class Cluster:
    def __init__(self, directory):
        """`directory` must be reachable by every user."""
        prefix = get_conda_prefix("kubernetes-server", "kubernetes-node", "kubernetes-client", "etcd")
        archives = [build_image_archive(directory / name, name) for name in IMAGES]
        for name in ("bin", "cluster"):
            (directory / name).mkdir()
        for path in (TGFS_PROGRAM, TGFSD_PROGRAM, Path(__file__).with_suffix(".sh")):
            shutil.copy(path, directory / "bin")
        self.state_directory = directory / "cluster"
        self.program_directory = directory / "bin"
        self._environment = {
            "PATH": f"{self.program_directory}:{os.environ['PATH']}:{prefix}/bin",
            "HOME": str(self.state_directory),
            "KUBECONFIG": f"{self.state_directory}/kubeconfig",
            "TGFS_SESSION": f"{self.state_directory}/session",
            "CNI_DIRECTORY": os.environ.get("CNI_DIRECTORY", "/usr/lib/cni"),
        }
        with subprocess.Popen(
            ["unshare", "--user", "sh", "-c", "echo; read -r _"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as holder:
            holder.stdout.readline()
            for name in ("uid_map", "gid_map"):
                Path(f"/proc/{holder.pid}/{name}").write_text(f"0 {FIRST_HOST_USER_ID} 65536")
            enter = ["nsenter", "--user", f"--target={holder.pid}"]
            unshare = ["unshare", *NAMESPACE_OPTIONS, "--mount-proc", "--kill-child"]
            self._process = subprocess.Popen(
                [*enter, *unshare, "bash", self.program_directory / "cluster.sh", *archives],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=self._environment,
                cwd="/",
                text=True,
            )
            assert self._process.stdout.readline() == "ready\n"
        self._init_pid = int(subprocess.check_output(["pgrep", "--parent", str(self._process.pid)]))

    def close(self):
        self._process.communicate(timeout=60)

    def run_command(self, *arguments, expected_status=0, input_text="", on_node=False):
        """Run a command on the workstation, or else in the node's network, which reaches the pods."""
        command = ["nsenter", "--user", *NAMESPACE_OPTIONS, f"--target={self._init_pid}"]
        if not on_node:
            command += ["nsenter", "--net=/run/netns/workstation"]
        process = subprocess.run(
            [*command, *map(str, arguments)],
            input=input_text,
            capture_output=True,
            env=self._environment,
            text=True,
            timeout=240,
            check=False,
        )
        assert expected_status in (None, process.returncode), (arguments, process.returncode, process.stderr)
        return process

    def create_pods(self, pods, namespace="default"):
        """Create `pods`, and wait until those that have a node run."""
        items = json.dumps({"apiVersion": "v1", "kind": "List", "items": pods})
        self.run_command("kubectl", f"--namespace={namespace}", "create", "--filename=-", input_text=items)
        names = {pod["metadata"]["name"] for pod in pods if "nodeName" in pod["spec"]}
        query = ["get", "pods", "--field-selector=status.phase=Running", "-ojsonpath={..metadata.name}"]
        wait_until(
            lambda: (
                names <= set(self.run_command("kubectl", f"--namespace={namespace}", *query).stdout.split())
            ),
            "running pods",
            timeout_s=60 + 2 * len(pods),
            interval_s=0.5,
        )
