#!/bin/bash
# Runs as PID 1 of new user, mount, network, PID, IPC and UTS namespaces, which become a Kubernetes cluster of one node.
# The network namespace `workstation` reaches its API server, but no pod. Nothing has a route outside, and nothing
# outlives standard input.
#
# Usage: cluster.sh IMAGE_ARCHIVE...
set -eu
for directory in /run /var/lib /var/log /opt "$HOME"; do mount -t tmpfs -o mode=755 tmpfs "$directory"; done
cd "$HOME"
hostname node
ip link set lo up
ip netns add workstation
ip link add uplink type veth peer name eth0 netns workstation
ip -batch - <<<$'address add 192.0.2.1/24 dev uplink\nlink set uplink up'
ip -netns workstation -batch - <<<$'address add 192.0.2.2/24 dev eth0\nlink set eth0 up\nlink set lo up'

mkdir cni
cat >cni/pods.conflist <<END
{"cniVersion": "0.4.0", "name": "pods", "plugins": [
  {"type": "bridge", "bridge": "pods", "isDefaultGateway": true, "ipam": {"type": "host-local", "subnet": "10.244.0.0/22"}}]}
END
cat >containerd.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "test.invalid/busybox:1"
disable_cgroup = true
disable_apparmor = true
restrict_oom_score_adj = true
cni = {bin_dir = "$CNI_DIRECTORY", conf_dir = "$PWD/cni"}
END
cat >kubelet.yaml <<END
kind: KubeletConfiguration
apiVersion: kubelet.config.k8s.io/v1beta1
containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
featureGates: {KubeletInUserNamespace: true}
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
localStorageCapacityIsolation: false
makeIPTablesUtilChains: false
evictionHard: {}
maxPods: 1000
resolvConf: ""
END
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
cat >kubeconfig <<END
apiVersion: v1
kind: Config
clusters: [{name: test, cluster: {server: "https://192.0.2.1:6443", insecure-skip-tls-verify: true}}]
users: [{name: admin, user: {token: $token}}]
contexts: [{name: test, context: {cluster: test, user: admin}}]
current-context: test
END
openssl genpkey -quiet -algorithm RSA -out account.key

containerd --config containerd.toml &>containerd.log &
etcd --data-dir etcd --unsafe-no-fsync &>etcd.log &
kube-apiserver --etcd-servers=http://127.0.0.1:2379 --advertise-address=192.0.2.1 --cert-dir=certificates \
  --token-auth-file=tokens.csv --authorization-mode=RBAC --service-account-issuer=https://test.invalid \
  --service-account-key-file=account.key --service-account-signing-key-file=account.key \
  --service-cluster-ip-range=10.96.0.0/24 --disable-admission-plugins=ServiceAccount \
  --kubelet-preferred-address-types=InternalIP &>apiserver.log &
until [[ -S /run/containerd/containerd.sock ]]; do sleep 0.1; done
for archive; do ctr --namespace k8s.io images import "$archive" >/dev/null; done
until kubectl --kubeconfig kubeconfig get --raw /readyz &>/dev/null; do sleep 0.2; done
kubelet --config kubelet.yaml --kubeconfig kubeconfig --node-ip 192.0.2.1 &>kubelet.log &
echo ready
read -r _
