#!/usr/bin/env python3
"""A large ledger's memory, disk use, and rebuild time. docs/performance.md summarizes the results."""

import mmap
import os
import shutil
import subprocess
import tempfile
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import wire
from cluster import DATA, MIB, Cluster, latency, main, print_result, timed, until


def print_memory(what, cluster, holds=0):
    """Reports memory against its budget. `holds` counts only long-lived holds, because a load closes its own at once."""
    entries = cluster.entries()
    limit = 512 + (128 * (cluster.accounts + holds) + 2 * entries) // MIB
    peaks = [replica.memory_mib() for replica in cluster.replicas]
    now = [replica.memory_mib("VmRSS") for replica in cluster.replicas]
    print_result(what, accounts=cluster.accounts, entries=entries, peak_mib=peaks, now_mib=now, limit_mib=limit)


def idle(seconds=20):
    """The size of a new directory, and the cost of a small idle ledger."""
    with Cluster(accounts=10_000) as cluster:
        print_result("new directory", kib=sum(cluster.primary().disk_bytes().values()) // 1024)
        cluster.load(rate=5000, duration="4s").report()
        time.sleep(2)
        before = [replica.cpu_seconds() for replica in cluster.replicas]
        time.sleep(seconds)
        used = [replica.cpu_seconds() - then for replica, then in zip(cluster.replicas, before)]
        print_result(
            "idle",
            percent_of_a_core=[round(100 * it / seconds, 2) for it in used],
            mib=[replica.memory_mib("VmRSS") for replica in cluster.replicas],
            disk_kib=sum(cluster.primary().disk_bytes().values()) // 1024,
        )


def costs(accounts=1_000_000, batch=1, rate=60_000, seconds=60, holds=0.0, replicas=6):
    """Memory against its limit, and disk for each transfer. Accounts are used evenly, which is the worst case."""
    with Cluster(replicas, accounts) as cluster:
        cluster.open_accounts()
        print_memory("memory with accounts alone", cluster)
        replica = cluster.backup()
        before = replica.disk_bytes()
        clients = 900 if batch == 1 else 8
        flags = {"batch": batch, "rate": rate, "clients": clients, "holds": holds, "account_skew": 0}
        report = cluster.load(duration=f"{seconds}s", **flags).report()
        print_memory("memory after load", cluster)
        after = replica.disk_bytes()
        each = {kind: round((after[kind] - before.get(kind, 0)) / report["answered"], 1) for kind in after}
        lasting = sum(each.get(kind, 0) for kind in ("log", "segment", "keys", "run"))
        print_result("disk", batch=batch, rate=report["rate"], wait_ms=report["wait_ms"], bytes_each=lasting, by_kind=each)


def holds(holds=20_000_000, replicas=1):
    """Memory with many holds left open: while they are opened, with full batches on top, and after a restart."""
    with Cluster(replicas) as cluster:
        cluster.open_accounts()
        replica = cluster.replicas[0]
        accounts = [{"id": id, "bank": 1, "currency": "GBP", "overdraftLimit": holds} for id in wire.HOLDERS]
        request = {"clientId": str(uuid.uuid4()), "requestNumber": 1, "accounts": accounts}
        wire.ask(replica.address, "LedgerService/CreateAccounts", request)
        with ProcessPoolExecutor(4) as pool:
            for quarter in range(1, 5):
                list(pool.map(open_holds, [replica.address] * (holds // 40_000)))
                print_memory(f"{holds * quarter // 4} holds", cluster, holds * quarter // 4)
        (state,) = wire.ask(replica.address, "LedgerService/GetAccounts", {"ids": wire.HOLDERS[:1]})["accounts"]
        assert int(state["held"]) == holds
        cluster.bulk(25_000_000, 1_000_000)
        print_memory("and full batches", cluster, holds)
        replica.kill()
        replica.start()
        print_memory(f"and serving again after {timed(replica.is_serving):.1f} s", cluster, holds)


def open_holds(address):
    request = wire.holds(10_000)
    until(lambda: wire.attempt(address, "CreateTransfers", request) == "ok")


def ceiling(seconds=30, writers=6):
    """The disk's raw throughput in steps of 3 s, with writers that each append and flush 1 MiB at a time, up to 8 GiB."""
    buffer, began = mmap.mmap(-1, MIB), time.monotonic()
    buffer.write(os.urandom(MIB))

    def append(path):
        file, times = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT), []
        while len(times) < 8192 and time.monotonic() - began < seconds:
            os.write(file, buffer)
            os.fdatasync(file)
            times.append(time.monotonic() - began)
        os.close(file)
        return times

    with tempfile.TemporaryDirectory(dir=DATA) as folder, ThreadPoolExecutor(writers) as pool:
        times = sum(pool.map(append, [f"{folder}/{nth}" for nth in range(writers)]), [])
    steps = [sum(it // 3 == step for it in times) * MIB // 3_000_000 for step in range(int(max(times)) // 3)]
    print_result("the disk's ceiling", mb_a_second=len(times) * MIB / 1e6 / max(times), in_turn=steps)


def rebuild(accounts=1_000_000, entries=30_000_000, rate=60_000, seconds=60, fill_rate=700_000):
    """A backup is wiped, and rebuilds while single transfers arrive."""
    with Cluster(6, accounts) as cluster:
        cluster.open_accounts()
        cluster.bulk(entries, fill_rate)
        time.sleep(5)
        replica = cluster.backup()
        replica.kill()
        shutil.rmtree(replica.data)
        others = ",".join(it.address for it in cluster.replicas if it is not replica)
        load = cluster.load(rate=rate, clients=900, duration=f"{seconds}s", addresses=others)
        load.sleep_until(15)
        replica.start()
        serving = timed(replica.is_serving)
        until(replica.has_caught_up)
        end, fetched = load.elapsed(), replica.status()["catchUpBytes"] / 1e6
        assert end < seconds, "the load ended first: give it more --seconds"
        report = load.report()
        waits = {"before": latency(report, 3, 15), "meanwhile": latency(report, 15, end)}
        print_result("rebuild", mb=fetched, serving_s=serving, whole_s=end - 15, mb_a_second=fetched / (end - 15), **waits)
        print_memory("memory after rebuilding", cluster)


def history(entries=400_000_000, accounts=1_000_000):
    """One replica takes random IDs as fast as it can. Then it is restarted, and the oldest request is retried."""
    with Cluster(1, accounts) as cluster:
        (replica,) = cluster.replicas
        cluster.open_accounts()
        ids = wire.new_ids(2)
        oldest = wire.transfers(ids)
        first_answer = wire.call(replica.address, "LedgerService/CreateTransfers", oldest)
        load, rates = cluster.load(batch=8000, clients=8, in_flight=2, duration="1day"), []
        for tenth in range(1, 11):
            start, cpu = cluster.entries(), replica.cpu_seconds()
            seconds = timed(lambda: cluster.entries() >= accounts + entries * tenth // 10)
            added = cluster.entries() - start
            rates.append(added / seconds)
            cpu_ns = round((replica.cpu_seconds() - cpu) / added * 1e9)
            print_result(f"tenth {tenth}", rate=round(rates[-1]), cpu_ns_each=cpu_ns, peak_mib=replica.memory_mib())
        load.process.kill()
        print_result("last tenth against first", kept=rates[-1] / rates[0], disk_bytes=replica.disk_bytes())
        print_memory("memory", cluster)

        replica.kill()
        replica.start()
        print_result("restart", serving_s=timed(replica.is_serving), mib=replica.memory_mib())
        retried = wire.call(replica.address, "LedgerService/CreateTransfers", oldest)
        again = {"id": ids[0], "debitAccount": 1, "creditAccount": 2, "amount": 1}
        request = {"clientId": str(uuid.uuid4()), "requestNumber": 1, "transfers": [again]}
        outcomes = wire.ask(replica.address, "LedgerService/CreateTransfers", request)["outcomes"]
        assert first_answer[0] == 200 and retried == first_answer and outcomes == ["OUTCOME_DUPLICATE_ID"]
        print_result("the oldest retry and the oldest duplicate were both found")


class SmallDisks(Cluster):
    """Each replica has an ext4 file system of its own, on a loop device."""

    def __enter__(self):
        for replica in self.replicas:
            mount, image = replica.data.parent, self.root / f"{replica.number}.img"
            mount.mkdir()
            subprocess.run(["mkfs.ext4", "-q", "-m0", image, "2G"], check=True, stdout=subprocess.DEVNULL)
            subprocess.run(["mount", "-o", "loop", image, mount], check=True)
        return super().__enter__()

    def remove(self):
        subprocess.run(["umount", *(replica.data.parent for replica in self.replicas)])
        super().remove()


def leave_free(replica, mib):
    """Fills the disk until `mib` MiB are free, or completely if that is 0. With None, removes the filler."""
    ballast = replica.data.parent / "ballast"
    ballast.unlink(missing_ok=True)
    if mib is not None:
        size = shutil.disk_usage(ballast.parent).free - mib * MIB if mib else 1 << 40
        subprocess.run(["fallocate", "-l", str(size), ballast], stderr=subprocess.DEVNULL)


def full_disk(rate=20_000):
    """Fills the primary's disk, and then all disks: first gradually, then at once. It needs root, to mount them."""
    os.environ["MENDLOG_RESERVE"] = "48MiB"
    with SmallDisks(accounts=10_000) as cluster:
        cluster.open_accounts()
        for how, mib in (("by its own writes", 50), ("by another program, to the last block", 0)):
            for victims in ([cluster.primary()], cluster.replicas):
                # Accounts 1 and 2 are for the probes.
                load = cluster.load(rate=rate, duration="22s", deadline="60s", first_account=3)
                load.sleep_until(2)
                for replica in victims:
                    leave_free(replica, mib)
                load.sleep_until(14)
                seen = probe(cluster, victims[0])
                for replica in victims:
                    leave_free(replica, None)
                resumed = timed(lambda: write(cluster.replicas[0]) == "ok")
                whole = timed(lambda: all(it.is_serving() and it.has_caught_up() for it in cluster.replicas))
                report = load.report()
                found = {name: report[name] for name in ("longest_pause_ms", "checked", "wrong")}
                print_result(f"{len(victims)} filled {how}", **seen, resumed_s=resumed, whole_s=whole, **found)
        scrubs = [wire.ask(replica.address, "ReplicaService/Scrub", {}) for replica in cluster.replicas]
        print_result("scrubbed", damaged_blocks=[int(scrub.get("damagedBlocks", 0)) for scrub in scrubs])


def write(replica):
    return wire.attempt(replica.address, "CreateTransfers", wire.transfers(wire.new_ids(2)))


def probe(cluster, victim):
    with ThreadPoolExecutor(6) as pool:
        reads = list(pool.map(lambda it: wire.attempt(it.address, "GetAccounts", wire.account_ids([1])), cluster.replicas))
    return {"reads": reads, "write": write(victim), "trouble": victim.status()["trouble"]}


if __name__ == "__main__":
    main(__doc__, idle, costs, holds, ceiling, rebuild, history, full_disk)
