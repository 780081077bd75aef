"""Launch through a mock of kubectl, on pods that are minimal root file systems."""

import json

import pytest
from host_network import ENVIRONMENT, SHARED_DIRECTORY

from tgfs_testing import expand_names, root_file_systems, wait_until

ROOT_BUILDERS = {
    "n1": root_file_systems.create_glibc_root,
    "n01": root_file_systems.create_busybox_root,
    "n001": root_file_systems.create_busybox_root,
    "cn5": root_file_systems.create_shell_less_root,
}
KUBECTL = """#!/bin/bash
cd /run/cluster
echo "$KUBECONFIG $*" >>kubectl_calls
while [[ $1 == --* ]]; do shift; done
case $1 in
  config) cat kubeconfig.json ;;
  get) echo "Warning: this goes to standard error" >&2; cat pods.json ;;
  exec)
    grep -q "\\"$3\\"" pods.json || { echo "Error from server (NotFound): pods \\"$3\\" not found"; exit 1; }
    [[ -e roots/$3/bin/sh ]] || { echo 'exec: "sh": executable file not found in $PATH'; exit 1; }
    . "./environment.$3"
    exec nsenter --mount --net --pid --uts --target "$(<"pids/$3")" $ENTER_NETWORK \\
      /usr/sbin/chroot "$PWD/roots/$3" "${@:6}"
esac
"""


def make_pod(name, phase="Running", containers=({"name": "main"},), annotations=None):
    return {
        "metadata": {"name": name, "annotations": annotations or {}},
        "spec": {"containers": containers},
        "status": {"phase": phase},
    }


class MockCluster:
    def __init__(self, network):
        self.network = network
        network.write_file("kubectl", KUBECTL, 0o755)
        for host, create_root in ROOT_BUILDERS.items():
            rank = list(ROOT_BUILDERS).index(host)
            network.write_file(f"environment.{host}", f"export PMI_JOBID=train PMI_RANK={rank} PMI_SIZE=2\n")
            create_root(network.get_path(f"roots/{host}"))
            self.run_in_root(host, "mount --bind /proc proc && mount --bind /dev dev")
        # As with readOnlyRootFilesystem, and with the noexec of a container's /dev/shm.
        self.run_in_root(
            "n001",
            "umount dev && mknod -m 666 dev/null c 1 3 && mkdir dev/shm scratch"
            " && mount -t tmpfs -o ro none tmp"
            " && mount -t tmpfs -o noexec none dev/shm && mount -t tmpfs none scratch",
        )

    def run_in_root(self, host, script):
        script = f"cd {SHARED_DIRECTORY}/roots/{host} && {script}"
        return self.network.run_command("sh", "-c", script, host=host, as_root=True).stdout

    def set_pods(self, *pods, context_namespace="team"):
        context = {"namespace": context_namespace} if context_namespace else {}
        self.network.write_file(
            "kubeconfig.json", json.dumps({"contexts": [{"name": "lab", "context": context}]})
        )
        self.network.write_file("pods.json", json.dumps({"items": pods}, indent=4))
        self.network.write_file("kubectl_calls", "")

    def list_calls(self):
        return self.network.get_path("kubectl_calls").read_text().splitlines()

    def run_tgfs(self, *arguments, kubeconfig="/first", expected_status=0):
        variables = [f"PATH={SHARED_DIRECTORY}:{ENVIRONMENT['PATH']}", f"KUBECONFIG={kubeconfig}"]
        command = [*variables, "TGFS_SESSION=/run/session", "tgfs", *arguments]
        return self.network.run_command(*command, as_root=True, expected_status=expected_status)

    def start_session(self, *options, expected_status=0):
        return self.run_tgfs("up", "--kubernetes", "app=train", *options, expected_status=expected_status)

    def get_responding_nodes(self):
        output = self.run_tgfs("read", "nodes/@all:format=json/system/loadavg", expected_status=None).stdout
        return set(expand_names(json.loads(output)["members"]["ok"]))


@pytest.fixture(scope="module")
def module_cluster(module_network):
    return MockCluster(module_network)


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.run_tgfs("down", expected_status=None)
    wait_until(lambda: not module_cluster.network.list_tgfs_processes(), "the exit of every tgfs process", 10)


def test_programs_reach_images_without_tar_glibc_or_writable_root(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"), make_pod("n001"))
    cluster.start_session()
    assert cluster.get_responding_nodes() == {"n1", "n01", "n001"}
    assert "libc.so.6" not in cluster.run_in_root("n1", "ls tmp/tgfs-programs-*")
    assert "libc.so.6" in cluster.run_in_root("n01", "ls tmp/tgfs-programs-*")
    assert "tgfsd" in cluster.run_in_root("n001", "ls scratch/tgfs-programs-*")

    inode = cluster.run_in_root("n01", "ls -i tmp/tgfs-programs-*/tgfsd")
    cluster.run_in_root("n1", "rm tmp/tgfs-programs-*/tgfs")
    cluster.run_tgfs("down", kubeconfig="/second")
    assert "tgfs\n" in cluster.run_in_root("n1", "ls tmp/tgfs-programs-*")
    assert cluster.run_in_root("n01", "ls -i tmp/tgfs-programs-*/tgfsd") == inode
    assert all(call.startswith("/first --context=lab --namespace=team ") for call in cluster.list_calls()[1:])


def test_unusable_pods_are_named_with_their_remedy(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n001"), make_pod("cn5"), make_pod("cn6", phase="Failed"))
    cluster.run_in_root("n001", "mount -o remount,ro scratch && mount -t tmpfs -o size=1m none scratch")
    try:
        errors = cluster.start_session(expected_status=3).stderr
    finally:
        cluster.run_in_root("n001", "umount scratch && mount -o remount,rw scratch")
    assert "leaving out the pods that have ended or are terminating: cn6" in errors
    assert "n001: cannot copy the programs to /scratch/tgfs-programs-" in errors
    assert "No space left on device" in errors
    assert "without a shell, tgfs must be in the image" in errors
    assert cluster.get_responding_nodes() == {"n1"}


def test_context_without_a_namespace_leaves_the_choice_to_kubectl(cluster):
    pod = make_pod("n1")
    pod["metadata"]["namespace"] = "notebooks"
    cluster.set_pods(pod, context_namespace=None)
    cluster.start_session()
    _, listing, *logins = cluster.list_calls()
    assert "--namespace" not in listing
    assert {call.split()[2] for call in logins} == {"--namespace=notebooks"}


@pytest.mark.parametrize(("other_pods", "expected_node"), [([make_pod("n01")], "n01"), ([], "n1")])
def test_terminating_pod_is_left_out_unless_no_other_runs(cluster, other_pods, expected_node):
    pod = make_pod("n1")
    pod["metadata"]["deletionTimestamp"] = "2026-01-01T00:00:00Z"
    cluster.set_pods(pod, *other_pods)
    assert f"front_end: {expected_node}:" in cluster.start_session().stdout
    assert cluster.get_responding_nodes() == {expected_node}


def test_pods_that_share_the_processes_of_their_host_count_once(cluster):
    network = cluster.network
    network.write_file("pids/twin", network.get_path("pids/n1").read_text())
    network.get_path("roots/twin").symlink_to("n1")
    network.write_file(
        "environment.twin",
        "ENTER_NETWORK='nsenter --net=/proc/self/fd/9'\nexec 9</proc/$(<pids/cn6)/ns/net\n",
    )
    pods = [make_pod("n1"), make_pod("twin")]
    for pod in pods:
        pod["spec"]["hostPID"] = True
    cluster.set_pods(*pods)
    assert "twin: the same host as n1" in cluster.start_session().stderr
    assert cluster.get_responding_nodes() == {"n1"}


def test_daemons_in_a_container_near_its_memory_limit_get_a_lower_budget(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.run_in_root(
        "n1",
        f"mkdir -p sys/fs/cgroup && cd sys/fs/cgroup && echo {1000 << 20} >memory.max"
        f" && printf 'anon {700 << 20}\\nfile {300 << 20}\\nshmem {100 << 20}\\n' >memory.stat",
    )
    try:
        assert "n1: the container is near its memory limit" in cluster.start_session().stderr
    finally:
        cluster.run_in_root("n1", "rm -r sys/fs/cgroup")
    for host, expected_count in (("n1", 3), ("n01", 0)):  # The supervisor, the front end and the node server.
        lines = cluster.run_in_root(host, "pgrep -ax tgfsd").splitlines()
        assert sum("--memory-budget=50" in line for line in lines) == expected_count


GPU_CONTAINER = {"name": "trainer", "resources": {"limits": {"nvidia.com/gpu": "8"}}}
PLAIN_CONTAINERS = [{"name": "proxy"}, {"name": "trainer"}]


@pytest.mark.parametrize(
    ("pod", "options"),
    [
        (make_pod("n1", containers=[{"name": "proxy"}, GPU_CONTAINER]), []),
        (
            make_pod(
                "n1", "Running", PLAIN_CONTAINERS, {"kubectl.kubernetes.io/default-container": "trainer"}
            ),
            [],
        ),
        (make_pod("n1", containers=PLAIN_CONTAINERS), ["--container", "trainer"]),
    ],
)
def test_container_of_the_job_is_chosen(cluster, pod, options):
    cluster.set_pods(pod)
    cluster.start_session("--namespace", "other", *options)
    assert "--namespace=other exec --stdin n1 --container=trainer -- " in cluster.list_calls()[-1]


@pytest.mark.parametrize(
    ("pods", "expected_message"),
    [
        (
            [make_pod("n1", containers=PLAIN_CONTAINERS)],
            "containers proxy, trainer; name the job's with --container",
        ),
        ([make_pod("n1", phase="Succeeded")], "no running pod with the labels app=train"),
        ([], "no running pod with the labels app=train"),
    ],
)
def test_selection_without_one_answer_is_refused(cluster, pods, expected_message):
    cluster.set_pods(*pods)
    assert expected_message in cluster.start_session(expected_status=1).stderr


def test_front_end_runs_in_the_first_usable_pod_and_sees_only_the_ranks(cluster):
    network = cluster.network
    cluster.set_pods(make_pod("cn5"), make_pod("n1"), make_pod("n01"))
    for host in ("n1", "n01"):
        cluster.run_in_root(host, f". ../../environment.{host} && (exec bin/rank >/dev/null 2>&1 &)")
    wait_until(lambda: network.run_command("pgrep", "-cx", "rank", expected_status=None).stdout == "2\n")
    try:
        with network.drop_packets(["n1", "n01"], "ip saddr 192.0.2.1"):
            assert "front_end: n1:/tmp/" in cluster.start_session(expected_status=3).stdout
            cluster.run_tgfs("remove", "cn5")
            assert "complete: 2 of 2" in cluster.run_tgfs("write", "jobs/train/@all/ctl", "stop").stdout

            # As after a restart of this host.
            forwarder_pids = network.run_command("pgrep", "--full", "^[^ ]*tgfsd .*--forward").stdout.split()
            network.run_command(
                "kill", "-KILL", min(forwarder_pids, key=int), as_root=True
            )  # The supervisor.
            assert cluster.run_tgfs("up").stdout.startswith("recovered")
            assert "2 ranks in 1 class" in cluster.run_tgfs("stacks").stdout
            cluster.run_tgfs("down")
            options = ["--kubernetes=app=train", "--hosts=n1,n01", "--copy-programs"]
            assert "2 ranks in 1 class" in cluster.run_tgfs("stacks", *options).stdout
        wait_until(lambda: network.run_command("ps", "-o", "state=", "-C", "rank").stdout == "S\nS\n")
        assert cluster.run_in_root("n1", "find tmp -name key") == ""
    finally:
        network.run_command(
            "kill", "-KILL", *network.run_command("pgrep", "-x", "rank").stdout.split(), as_root=True
        )


def test_mount_reaches_the_front_end_in_a_pod(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.network.get_path("mnt").mkdir()
    cluster.start_session("--mount", f"{SHARED_DIRECTORY}/mnt")
    command = ["cat", f"{SHARED_DIRECTORY}/mnt/nodes/@all:format=json/system/version"]
    assert json.loads(cluster.network.run_command(*command, as_root=True).stdout)["status"] == "complete"
    cluster.run_tgfs("down")
    assert f"{SHARED_DIRECTORY}/mnt" not in cluster.network.run_command("cat", "/proc/mounts").stdout


def test_login_sessions_have_their_own_last_result(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.start_session()
    script = """
        tgfs write nodes/@n1/proc/1/ctl resume
        setsid --wait tgfs write nodes/@all/proc/1/ctl resume
        tgfs read results/last >&2
    """
    command = ["TGFS_SESSION=/run/session", "sh", "-c", script]
    assert cluster.network.run_command(*command, as_root=True).stderr == "complete: 1 of 1 members ok\n"


def test_deletion_of_the_session_directory_ends_the_daemons_in_the_pods(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.start_session()
    cluster.network.run_command("rm", "-r", "/run/session", as_root=True)
    wait_until(lambda: not cluster.network.list_tgfs_processes(), "the exit of every tgfs process")


def test_down_continues_a_paused_front_end_in_a_pod(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.start_session()
    cluster.run_in_root("n1", "kill -STOP $(pgrep -f -- '^[^ ]*tgfsd --role=front_end')")
    cluster.run_tgfs("down")


def test_down_finishes_after_the_deletion_of_the_pod_of_the_front_end(cluster):
    cluster.set_pods(make_pod("n1"), make_pod("n01"))
    cluster.start_session()
    cluster.set_pods(make_pod("n01"))
    cluster.run_in_root("n1", "kill -KILL $(pgrep '^tgfs'); true")
    assert "no confirmation from" in cluster.run_tgfs("down", expected_status=3).stderr
    cluster.start_session()
    assert cluster.get_responding_nodes() == {"n01"}
