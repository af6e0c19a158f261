#!/usr/bin/env python3
"""What a disaster costs a cluster that has an archive, and how long a restore takes.

MENDLOG_ARCHIVE must name an unused store. MENDLOG_GEOMETRY=small makes epochs end during a short run.
"""

import json
import random
import shutil
import signal
import subprocess
import threading
import time

from cluster import MENDLOG, Cluster, main, print_result, timed, until

# The probe's accounts, which the load does not use.
PAYER, PAYEE = 10**9, 10**9 + 1


def mendlog(*words, check=True):
    """Runs a command, and returns the lines of JSON that it prints."""
    done = subprocess.run([MENDLOG, *map(str, words), "--json"], check=check, capture_output=True)
    return [json.loads(line) for line in done.stdout.splitlines()]


def addresses(cluster):
    return "--addresses=" + ",".join(replica.address for replica in cluster.replicas)


class Probe(threading.Thread):
    """Pays again and again until the cluster stops answering, and notes when each payment was acknowledged."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.paid, self.is_stopping = cluster, [], False
        self.start()

    def run(self):
        pay = ["pay", "--from", PAYER, "--to", PAYEE, "--amount=1", "--deadline=2s", addresses(self.cluster)]
        while not self.is_stopping:
            receipts = mendlog(*pay, check=False)
            self.paid += [(it["id"], it["position"], time.monotonic()) for it in receipts if "position" in it]

    def stop(self):
        self.is_stopping = True
        self.join()


def start_load(cluster, rate):
    return cluster.load(rate=rate, batch=20, clients=32, threads=2, duration="1h")


def open_probe_accounts(cluster):
    flags = ["--bank=1", "--currency=GBP", f"--overdraft-limit={10**9}", addresses(cluster)]
    mendlog("account", "create", PAYER, PAYEE, *flags)


def kill_everything(cluster):
    """Returns the time at which the replicas were killed."""
    for replica in cluster.replicas:
        replica.process.send_signal(signal.SIGKILL)
    killed = time.monotonic()
    for process in [it.process for it in cluster.replicas + cluster.loads]:
        process.kill()
        process.wait()
    return killed


def start_replicas(cluster):
    """Returns how long they took to serve."""
    for replica in cluster.replicas:
        replica.start()
    return timed(lambda: all(replica.is_serving() for replica in cluster.replicas))


def wipe(rate=150_000, seconds=8, disks=0, rounds=5, interrupt_after=0.0):
    """Destroys all six replicas under load, and restores them, with so many old disks. Each round restores the last."""
    with Cluster(accounts=100_000) as cluster:
        open_probe_accounts(cluster)
        for _ in range(rounds):
            load, before, probe = start_load(cluster, rate), cluster.entries(), Probe(cluster)
            load.sleep_until(seconds + random.random())
            achieved = (cluster.entries() - before) / load.elapsed()
            killed = kill_everything(cluster)
            probe.stop()
            old = [it.data.rename(it.data.with_name("old")) for it in cluster.replicas]

            salvage = ["--salvage", *random.sample(old, disks)] if disks else []
            began, was_interrupted = time.monotonic(), False
            token = mendlog("restore", *salvage)[0]["token"]
            restore = ["restore", "--confirm", token, "--gone", "0,1,2,3,4,5", *salvage]
            restore += ["--data", *(it.data for it in cluster.replicas)]
            if interrupt_after:
                first = subprocess.Popen([MENDLOG, *restore], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                until(lambda: any(cluster.replicas[0].data.glob("recovery-*")))
                time.sleep(interrupt_after)
                first.kill()
                was_interrupted = first.wait() != 0
            plan = mendlog(*restore)[0]
            restore_s = time.monotonic() - began
            serving_s = start_replicas(cluster)
            cluster.run("open")

            found = mendlog("lookup", *(it[0] for it in probe.paid), addresses(cluster), check=False)
            found = {(it["transfer"]["id"], it["position"]) for it in found}
            lost = [it for it in probe.paid if it[:2] not in found]
            assert lost == [it for it in probe.paid if it[1] > plan["kept_position"]], "only the end may be lost"
            print_result(
                f"all six disks lost, and {disks} of them salvaged",
                rate=round(achieved),
                kept_position=plan["kept_position"],
                checkpoint_position=plan["checkpoint_position"],
                proven=plan["old_disks_tolerated"] is not None,
                probes=len(probe.paid),
                probes_lost=len(lost),
                lost_s=killed - lost[0][2] if lost else 0.0,
                was_interrupted=was_interrupted,
                restore_s=restore_s,
                serving_s=serving_s,
            )
            for directory in old:
                shutil.rmtree(directory)
        began = time.monotonic()
        subprocess.run([MENDLOG, "archive", "verify", "--replay"], check=True, stdout=subprocess.DEVNULL)
        print_result("archive verify --replay", entries=cluster.entries(), seconds=time.monotonic() - began)


def repair(rate=150_000, seconds=8):
    """Overwrites a payment on all six disks, and looks it up once they are under load again."""
    with Cluster(accounts=100_000) as cluster:
        open_probe_accounts(cluster)
        load, probe = start_load(cluster, rate), Probe(cluster)
        load.sleep_until(seconds)
        kill_everything(cluster)
        probe.stop()
        victim, position, _ = probe.paid[len(probe.paid) * 3 // 4]
        for replica in cluster.replicas:
            [place] = mendlog("inspect", "--data", replica.data, "--position", position)
            with open(replica.data / place["file"], "r+b") as file:
                file.seek(place["offset"])
                file.write(random.randbytes(place["length"]))

        serving_s = start_replicas(cluster)
        start_load(cluster, rate).sleep_until(1)
        began = time.monotonic()
        [found] = mendlog("lookup", victim, addresses(cluster))
        lookup_s = time.monotonic() - began
        assert found["position"] == position
        cluster.run("scrub")
        kill_everything(cluster)
        for replica in cluster.replicas:
            mendlog("verify", "--data", replica.data)
        print_result("an entry destroyed on all six disks", position=position, serving_s=serving_s, lookup_s=lookup_s)


if __name__ == "__main__":
    main(__doc__, wipe, repair)
