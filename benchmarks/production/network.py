"""Narrows each replica's link, and cuts sites off without closing a socket. It needs root, `nft` and `tc`.

The benchmark moves to a loopback of its own, so the machine's is left as it is.
Each replica runs in a group of its own, by which the kernel tells its packets from the others.
"""

import ctypes
import os
import subprocess

from addresses import CLIENT_PORT, HTTP_PORT, REPLICAS, STORE_PORT, link_port, site_of
from volumes import run

CLONE_NEWNET = 0x40000000
FIRST_GROUP = 61_000
# A link drops what would wait for longer than this.
QUEUE_SECONDS = 0.1


def nft(rules: str) -> None:
    subprocess.run(["nft", "--file=-"], input=rules, text=True, check=True)


class Network:
    """The loopback of this process, and of those that it starts from now on."""

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        run("ip", "link", "set", "lo", "up")
        nft("add table ip bench")
        nft("add chain ip bench sent { type filter hook output priority 0; }")
        nft("add chain ip bench cut { type filter hook input priority 0; }")
        for replica in REPLICAS:
            own = f"meta skgid {FIRST_GROUP + replica} tcp sport != {HTTP_PORT + replica}"
            link = f'"1:{replica + 1}"'
            nft(f"add rule ip bench sent {own} meta mark set {replica + 1} meta priority set {link}")

    def prefix(self, replica: int) -> list[str]:
        """The words that start a program as `replica`."""
        return ["setpriv", f"--regid={FIRST_GROUP + replica}", "--clear-groups"]

    def narrow(self, megabytes: int) -> None:
        """Limits what each replica sends in a second. Its peers, its banks and the store share one queue."""
        run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        for replica in REPLICAS:
            link = f"1:{replica + 1}"
            rate = ("rate", f"{megabytes}mbps", "burst", "256k", "cburst", "256k", "quantum", 65536)
            run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", link, "htb", *rate)
            run("tc", "qdisc", "add", "dev", "lo", "parent", link, "bfifo", "limit", int(megabytes * 1e6 * QUEUE_SECONDS))

    def cut(self, site: int) -> None:
        """Drops every packet between a site and the other sites, the banks and the store."""
        inside = [it for it in REPLICAS if site_of(it) == site]
        outside = [it for it in REPLICAS if site_of(it) != site]
        ports = [CLIENT_PORT + it for it in inside]
        ports += [port for one in inside for other in outside for port in (link_port(one, other), link_port(other, one))]
        listed = ", ".join(map(str, ports))
        marks = ", ".join(str(it + 1) for it in inside)
        matches = [f"tcp {end} {{ {listed} }}" for end in ("sport", "dport")]
        matches.append(f"meta mark {{ {marks} }} tcp dport {STORE_PORT}")
        nft("\n".join(f"add rule ip bench cut {match} drop" for match in matches))

    def heal(self) -> None:
        nft("flush chain ip bench cut")
