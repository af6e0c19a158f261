#!/usr/bin/env python3
"""Checks the manifests that `mendlog init` writes, without a cluster. Run it with `make kubernetes`.

It validates each object against Kubernetes' schema. Then it does a kubelet's work: each pod runs the
manifest's command as its user, in a read-only root that holds only the binary and the system's libraries,
with its secret mounted read-only and a new address at each start. Names are resolved through /etc/hosts.
The store is a shared directory, which the manifests themselves do not mount.
"""

import base64
import itertools
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import kubernetes_validate
import yaml

MENDLOG = os.environ["MENDLOG"]
VERSIONS = ["1.33", "1.37"]
DESCRIPTION = """
cluster = "harrowgate"
run-on = "kubernetes"
image = "registry.example.com/mendlog:test"
storage-class = "ssd"
hosts = ["ledger-0", "ledger-1", "ledger-2", "ledger-3", "ledger-4", "ledger-5"]
archive = ["file:///store/a", "file:///store/b"]
geometry = "tiny"
reserve = "32MiB"
"""
ADDRESSES = itertools.count(2)

Object = dict[str, Any]


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def mendlog(*words: str) -> subprocess.CompletedProcess[str]:
    environment = {"MENDLOG_CONFIG": "harrowgate/operator.toml", "MENDLOG_DEADLINE": "60s"}
    return subprocess.run([MENDLOG, *words], env=environment, capture_output=True, text=True, check=False)


def succeed(line: str) -> str:
    done = mendlog(*line.split())
    assert done.returncode == 0, f"mendlog {line}: {done.stdout}{done.stderr}"
    return done.stdout


def eventually(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


class Pod:
    """The one pod of a StatefulSet."""

    def __init__(self, stateful_set: Object) -> None:
        self.name: str = stateful_set["metadata"]["name"]
        self.dns_name = f"{stateful_set['spec']['serviceName']}.{stateful_set['metadata']['namespace']}.svc"
        self.spec: Object = stateful_set["spec"]["template"]["spec"]
        self.container: Object = self.spec["containers"][0]
        self.claims = [it["metadata"]["name"] for it in stateful_set["spec"]["volumeClaimTemplates"]]
        self.home = Path(self.name).absolute()
        self.address = ""
        self.process: subprocess.Popen[bytes] | None = None
        self.home.mkdir()

    def project(self, secrets: dict[str, Object]) -> None:
        """Writes the secret as a kubelet does: links into a directory that is swapped whole."""
        (volume,) = self.spec["volumes"]
        directory = self.home / volume["name"]
        directory.mkdir(exist_ok=True)
        version = Path(tempfile.mkdtemp(dir=directory, prefix=".."))
        version.chmod(0o755)
        for name, text in secrets[volume["secret"]["secretName"]]["data"].items():
            (version / name).write_bytes(base64.b64decode(text))
            (version / name).chmod(volume["secret"]["defaultMode"])
            os.chown(version / name, 0, self.spec["securityContext"]["fsGroup"])
            if not (directory / name).is_symlink():
                (directory / name).symlink_to(f"..data/{name}")
        (directory / "..next").symlink_to(version.name)
        (directory / "..next").rename(directory / "..data")

    def start(self) -> None:
        security = self.spec["securityContext"]
        for claim in self.claims:
            if not (self.home / claim).exists():
                (self.home / claim / "lost+found").mkdir(parents=True)
                os.chown(self.home / claim, 0, security["fsGroup"])
                (self.home / claim).chmod(0o2775)
        number = next(ADDRESSES)
        self.address = f"10.0.0.{number}"
        sh(f"""
            ip netns add pod{number}
            ip link add v{number} type veth peer eth0 netns pod{number}
            ip link set v{number} master pods up
            ip -n pod{number} address add {self.address}/24 dev eth0
            ip -n pod{number} link set eth0 up""")
        mounts = "".join(
            f"mount --bind {'-o ro' if it.get('readOnly') else ''} {self.home / it['name']} image{it['mountPath']}\n"
            for it in self.container["volumeMounts"]
        )
        user = f"{security['runAsUser']}:{security['runAsGroup']}"
        command = f"chroot --userspec {user} image /mendlog {shlex.join(self.container['args'])}"
        with (self.home / "log").open("w") as log:
            words = ["ip", "netns", "exec", f"pod{number}", "sh", "-ec", f"{mounts}exec {command}"]
            self.process = subprocess.Popen(words, env={"PATH": os.environ["PATH"]}, stderr=log)

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait(self.spec["terminationGracePeriodSeconds"])
            sh(f"ip netns delete pod{self.address.split('.')[-1]}")
        self.process = None

    def lose(self, *claims: str) -> None:
        self.stop()
        for claim in claims:
            shutil.rmtree(self.home / claim)

    def passes(self, probe: str) -> bool:
        get = self.container[probe]["httpGet"]
        (port,) = [it["containerPort"] for it in self.container["ports"] if it["name"] == get["port"]]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            direct.open(f"http://{self.address}:{port}{get['path']}", timeout=2).close()
        except OSError:
            return False
        return True

    def await_log(self, text: str) -> None:
        eventually(f"{self.name} logs {text!r}", lambda: text in (self.home / "log").read_text())


def prepare_node() -> None:
    """Makes the pods' network, and a root like the image's."""
    assert not subprocess.check_output(["ip", "route"]), "run this in a network namespace of its own"
    sh(f"""
        mount -t tmpfs none /run
        ip link add pods type bridge
        ip address add 10.0.0.1/24 dev pods
        ip link set pods up
        mkdir -p image/etc/mendlog image/var/lib/mendlog image/var/lib/mendlog-state image/store image/proc image/usr store
        chown 7400 store
        ln -s usr/lib usr/lib64 image
        touch hosts image/mendlog image/etc/hosts
        mount --bind -o ro image image
        mount --bind -o ro /usr image/usr
        mount --bind /proc image/proc
        mount --bind {shlex.quote(MENDLOG)} image/mendlog
        mount --bind store image/store
        mount --bind hosts image/etc/hosts
        mount --bind hosts /etc/hosts""")


def initialize(*options: str) -> list[Object]:
    subprocess.run([MENDLOG, "init", "harrowgate.toml", *options], env={}, stdout=subprocess.DEVNULL, check=True)
    objects = list(yaml.safe_load_all(Path("harrowgate/kubernetes.yaml").read_text()))
    for item, version in itertools.product(objects, VERSIONS):
        kubernetes_validate.validate(item, version, strict=True)
    return objects


def run(pods: list[Pod]) -> None:
    def apply(objects: list[Object]) -> None:
        for pod in pods:
            pod.project({it["metadata"]["name"]: it for it in objects if it["kind"] == "Secret"})

    def restart(these: Iterable[Pod]) -> None:
        these = list(these)
        for pod in these:
            pod.stop()
        for pod in these:
            pod.start()
        Path("hosts").write_text("".join(f"{it.address} {it.dns_name}\n" for it in pods if it.process))

    def serves(step: str, balance: int) -> None:
        succeed("status --wait 60s")
        succeed("pay --from 1 --to 2 --amount 1")
        assert succeed("account show 2").splitlines()[1].split()[3] == str(balance)
        probes = ["startupProbe", "livenessProbe", "readinessProbe"]
        eventually("the probes pass", lambda: all(pod.passes(it) for pod in pods for it in probes))
        print(f"ok: {step}")

    def founds_nothing(step: str) -> None:
        said = "refused: no replica holds a ledger"
        eventually("no replica has a ledger", lambda: mendlog("status").stdout.count(said) == len(pods))
        assert not any((it.home / "data/superblock").exists() or it.passes("readinessProbe") for it in pods)
        print(f"ok: {step}")

    objects = initialize()
    print(f"ok: {len(objects)} objects fit the schemas of {VERSIONS}")
    pods.extend(Pod(it) for it in objects if it["kind"] == "StatefulSet")
    apply(objects)
    restart(pods[:1])
    assert mendlog("found", "--wait", "5s", "--deadline", "1s").returncode == 5
    restart(pods)
    succeed("found")
    succeed("status --wait 60s")
    for bank in (1, 2):
        succeed(f"account create {bank} --bank {bank} --currency GBP --overdraft-limit 100")
    serves("the pods found a cluster", 1)

    for pod in pods:
        succeed("status --wait 60s")
        restart([pod])
    serves("a rolling restart, with new addresses", 2)

    restart(pods)
    serves("a restart of all the pods, with new addresses", 3)

    apply(initialize("--renew"))
    for pod in pods:
        pod.await_log("CertificatesChanged")
    serves("renewed secrets are used without a restart", 4)

    pods[2].lose("data")
    restart(pods[2:3])
    serves("a pod with a new data volume rebuilds", 5)

    pods[3].lose("data", "state")
    restart(pods[3:4])
    pods[3].await_log("replace")
    assert "for a new cluster" not in (pods[3].home / "log").read_text()
    succeed("pay --from 1 --to 2 --amount 1")
    print("ok: a pod with no volume left asks to be replaced, and the others serve")

    for pod in pods:
        pod.lose("data", "state")
    sh("rm -r store/*")
    restart(pods)
    assert mendlog("found").returncode == 3
    founds_nothing("pods that have all lost their volumes and stores found no second ledger")


def main() -> None:
    pods: list[Pod] = []
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        Path("harrowgate.toml").write_text(DESCRIPTION)
        try:
            prepare_node()
            run(pods)
        except BaseException:
            for pod in pods:
                sys.stderr.write(f"{pod.name}:\n{(pod.home / 'log').read_text()[-1500:]}\n" if pod.address else "")
            raise
        finally:
            for pod in pods:
                pod.stop()
            sh("umount --recursive --lazy image")


if __name__ == "__main__":
    main()
