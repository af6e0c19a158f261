"""Each fault, and what clients may see of it."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from sites import REPLICAS, SITES, Sites, addresses


@dataclass
class Case:
    """`inject` gets the cluster, the primary, and the next site. `limits` has the most allowed for some figures."""

    inject: Callable[[Sites, int, int], object]
    limits: dict[str, float] = field(default_factory=dict)
    # Whether the third site is lost three seconds earlier.
    site_down: bool = False
    seconds: int = 12
    # If not zero, the ledger's history takes this many seconds to make, and the third site is stopped before it.
    absence: int = 0


def on_one_link(loss: float = 0, mbit: float = 0) -> Callable[[Sites, int, int], None]:
    return lambda sites, primary, other: sites.link(primary // 2, other, loss=loss, mbit=mbit)


def lose_packets_everywhere(sites: Sites, *_: int) -> None:
    for site in SITES:
        sites.link(site, (site + 1) % 3, loss=0.01)


def pause_on_a_narrow_link(sites: Sites, primary: int, other: int) -> None:
    sites.link(primary // 2, other, mbit=65)
    sites.running[2 * other].send_signal(signal.SIGSTOP)
    time.sleep(2)
    sites.running[2 * other].send_signal(signal.SIGCONT)


def move_the_primary_away(sites: Sites, primary: int, other: int) -> None:
    for site in (other, (other + 1) % 3):
        sites.link(primary // 2, site, round_trip_ms=60)


def crowd_the_primary(sites: Sites, primary: int, _: int) -> None:
    core, *rest = map(str, sorted(os.sched_getaffinity(0)))
    for child in sites.children:
        cores = core if child is sites.running[primary] else ",".join(rest)
        subprocess.run(["taskset", "-apc", cores, str(child.pid)], stdout=subprocess.DEVNULL, check=True)
    for _ in range(8):
        sites.spawn("taskset", "-c", core, "nice", "-n-10", "sha256sum", "/dev/zero", log="crowd")


def scrub_slow_disks(sites: Sites, *_: int) -> None:
    for replica in sites.running:
        sites.disk(replica, megabytes=125)
    end = time.monotonic() + 8
    while time.monotonic() < end:
        sites.spawn(sites.binary, "scrub", f"--addresses={addresses(7400, sites.running)}", log="scrub").wait()


def fail_over_as_a_site_returns(sites: Sites, primary: int, _: int) -> None:
    for replica in set(REPLICAS) - set(sites.running):
        sites.disk(replica, megabytes=125)
        sites.start_replica(replica)
    time.sleep(0.5)
    sites.running[primary].send_signal(signal.SIGSTOP)


UNDISTURBED = {"view_changes": 0, "unserved": 0.05, "p99_ms": 200}
REPLACED = {"view_changes": 1, "normal_after_s": 3.0}

CASES = {
    "none": Case(lambda *_: None, {"view_changes": 0}),
    "site-down-narrow-pause": Case(
        pause_on_a_narrow_link, {"view_changes": 2, "failed": 0, "normal_after_s": 17}, site_down=True, seconds=27
    ),
    "site-down-loss": Case(on_one_link(loss=0.01), UNDISTURBED, site_down=True),
    "site-down-narrow": Case(on_one_link(mbit=40), {"unserved": 0.35}, site_down=True),
    "site-down-slow-disk": Case(lambda it, _, other: it.disk(2 * other, flush_ms=30), {"p50_ms": 140}, site_down=True),
    "site-down-scrub": Case(scrub_slow_disks, {"worst_p99_ms": 150}, site_down=True),
    "loss-everywhere": Case(lose_packets_everywhere, UNDISTURBED),
    "loss-one-link": Case(on_one_link(loss=0.01), {"p99_ratio": 2}),
    "narrow-one-link": Case(on_one_link(mbit=40), {"p99_ratio": 2}),
    "cut-one-link": Case(on_one_link(loss=1), {"worst_p99_ms": 300}),
    "far-primary": Case(move_the_primary_away, REPLACED),
    "crowded-primary": Case(crowd_the_primary, REPLACED),
    # The site has restarted, so it catches up before it acks. No call may reach its deadline meanwhile.
    "failover-in-catch-up": Case(fail_over_as_a_site_returns, {"pause_ms": 5000, "failed": 0}, absence=20),
}
