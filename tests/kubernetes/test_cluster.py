"""`tgfs up --kubernetes` against a real API server, kubelet and containerd (`make test-kubernetes`)."""

import json
import tempfile
from pathlib import Path

import pytest
from cluster import Cluster

from tgfs_testing import wait_until


def make_pod(application, rank, size, image, **security_context):
    """Return a pod whose PID 1 is a rank, with the variables that Kubeflow sets for the whole container."""
    variables = {"RANK": rank, "WORLD_SIZE": size, "MASTER_ADDR": application, "MASTER_PORT": 29500}
    container = {
        "name": "trainer",
        "image": f"test.invalid/{image}:1",
        "imagePullPolicy": "Never",
        "env": [{"name": name, "value": str(value)} for name, value in variables.items()],
        "securityContext": security_context,
    }
    return {
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {"name": f"{application}-{rank}", "labels": {"app": application}},
        "spec": {"nodeName": "node", "terminationGracePeriodSeconds": 0, "containers": [container]},
    }


def add_volume(pod, path, source):
    pod["spec"]["volumes"] = [{"name": "volume", **source}]
    pod["spec"]["containers"][0]["volumeMounts"] = [{"name": "volume", "mountPath": path}]
    return pod


@pytest.fixture(scope="module")
def module_cluster():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        cluster = Cluster(Path(directory))
        yield cluster
        cluster.close()


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.run_command("tgfs", "down", expected_status=None)
    pgrep = ["pgrep", "--runstates=R,S,D,T", "^tgfs"]
    wait_until(lambda: not module_cluster.run_command(*pgrep, expected_status=None).stdout, timeout_s=10)


def read_stacks(cluster, *options, **keywords):
    return cluster.run_command("tgfs", "stacks", "--format=folded", *options, **keywords).stdout


@pytest.mark.parametrize("on_node", [False, True])
def test_stacks_of_unlike_images_in_a_namespace(cluster, on_node):
    namespace = f"team-{int(on_node)}"
    restricted = {"readOnlyRootFilesystem": True, "runAsUser": 1000, "capabilities": {"drop": ["ALL"]}}
    pods = [
        add_volume(make_pod("mixed", 0, 4, "busybox", **restricted), "/scratch", {"emptyDir": {}}),
        make_pod("mixed", 1, 4, "glibc"),
        make_pod("mixed", 2, 4, "glibc", readOnlyRootFilesystem=True),
        make_pod("mixed", 3, 4, "busybox", seccompProfile={"type": "RuntimeDefault"}),
    ]
    pods[1]["spec"]["containers"].insert(0, {**pods[1]["spec"]["containers"][0], "name": "proxy", "env": []})
    pods[1]["metadata"]["annotations"] = {"kubectl.kubernetes.io/default-container": "trainer"}
    cluster.run_command("kubectl", "create", "namespace", namespace)
    cluster.create_pods(pods, namespace)
    options = ["--kubernetes=app=mixed", f"--namespace={namespace}"]
    if on_node:
        options += ["--front-end-host=localhost"]
    assert read_stacks(cluster, *options, on_node=on_node).endswith("wait_for_peers;__libc_pause 4\n")


def test_image_without_a_shell_runs_an_installed_tgfs(cluster):
    source = {"hostPath": {"path": str(cluster.program_directory)}}
    pods = [add_volume(make_pod("bare", rank, 2, "shell-less"), "/opt", source) for rank in range(2)]
    cluster.create_pods(pods)
    errors = cluster.run_command("tgfs", "up", "--kubernetes=app=bare", expected_status=1).stderr
    assert "without a shell" in errors
    cluster.run_command("tgfs", "up", "--kubernetes=app=bare", "--remote-tgfs=/opt/tgfs")
    assert read_stacks(cluster).endswith(" 2\n")


def test_unusable_pods_are_named(cluster):
    pods = [make_pod("partial", rank, 3, "busybox") for rank in range(2)]
    del pods[0]["spec"]["nodeName"]
    pods.append(make_pod("partial", 2, 3, "busybox", readOnlyRootFilesystem=True, runAsUser=1000))
    cluster.create_pods(pods)
    errors = cluster.run_command("tgfs", "up", "--kubernetes=app=partial", expected_status=3).stderr
    assert "partial-0: Error from server" in errors
    assert "partial-2: no directory is writable and allows programs" in errors


def test_account_without_the_right_to_list_pods_gets_the_cause(cluster):
    command = ["tgfs", "up", "--kubernetes=app=any", "--kubectl-command=kubectl --as=guest"]
    assert "Forbidden" in cluster.run_command(*command, expected_status=1).stderr


def test_session_ends_after_the_deletion_of_its_pods(cluster):
    cluster.create_pods([make_pod("deleted", rank, 2, "busybox") for rank in range(2)])
    cluster.run_command("tgfs", "up", "--kubernetes=app=deleted")
    cluster.run_command("kubectl", "delete", "pods", "--selector=app=deleted")
    wait_until(lambda: not cluster.run_command("pgrep", "-x", "tgfsd", expected_status=None).stdout)
    cluster.run_command("tgfs", "down", expected_status=3)
    assert "key" not in cluster.run_command("ls", cluster.state_directory / "session").stdout.split()


def test_relays_join_beyond_the_fan_out(cluster):
    cluster.create_pods([make_pod("wide", rank, 12, "glibc") for rank in range(12)])
    cluster.run_command("tgfs", "up", "--kubernetes=app=wide", "--fan-out=4")
    daemons = json.loads(cluster.run_command("tgfs", "topology", "--format=json").stdout)
    assert sum(daemon["role"] == "relay" for daemon in daemons) == 3
    assert read_stacks(cluster).endswith(" 12\n")
