"""Prints where a run's time and bytes went."""

import itertools
import os
import re
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

from meters import Sample, Thread

NANOS = 10**9
FLOW_GAUGES = ("view", "window_used_transfers", "window_limit_transfers", "applied_position")


def gain(first: Sample, last: Sample, replica: int, metric: str) -> float:
    before, after = (it.replicas[replica].metrics.get(metric, 0) for it in (first, last))
    return after - before


def entries_between(first: Sample, last: Sample) -> float:
    before, after = (max(it.metrics.get("commit_position", 0) for it in s.replicas.values()) for s in (first, last))
    return max(after - before, 1)


def thread_use(samples: list[Sample], replica: int) -> dict[str, list[Thread]]:
    """What each thread used during the samples, grouped by name. Threads that ended meanwhile count too."""
    began = samples[0].replicas[replica].threads
    latest = {number: it for sample in samples for number, it in sample.replicas[replica].threads.items()}
    groups = defaultdict(list)
    for number, thread in latest.items():
        before = began.get(number, Thread("", 0, 0))
        groups[thread.name].append(Thread(thread.name, thread.ran - before.ran, thread.queued - before.queued))
    return groups


def quantile_ms(first: Sample, last: Sample, replica: int, histogram: str, share: float) -> float:
    """Estimates a quantile of a histogram, such as `name{label="value"}`, by interpolating within its bucket."""
    name, _, labels = histogram.rstrip("}").partition("{")
    buckets = sorted(
        (float(bound[1]), gain(first, last, replica, metric))
        for metric in last.replicas[replica].metrics
        if metric.startswith(f"{name}_bucket") and labels in metric and (bound := re.search(r'\ble="(.*?)"', metric))
    )
    for (low, below), (high, through) in itertools.pairwise([(0.0, 0.0), *buckets]):
        if through > below and through >= (rank := share * buckets[-1][1]):
            return 1e3 * (low + (high - low) * (rank - below) / (through - below))
    return float("nan")


def print_timeline(samples: list[Sample], load: dict[str, Any]) -> None:
    print("second  k/s   p50   p99 | MB/s written, read | lag: checkpoint (M), archive (s) | idle, stolen cores")
    for step, (first, last) in zip(load["timeline"], itertools.pairwise(samples), strict=False):
        seconds = last.time - first.time
        pairs = [(first.replicas[it], last.replicas[it]) for it in first.replicas.keys() & last.replicas.keys()]
        written = max(after.written - before.written for before, after in pairs) / seconds / 1e6
        read = max(after.read - before.read for before, after in pairs) / seconds / 1e6
        cores = [(b - a) / seconds / os.sysconf("SC_CLK_TCK") for a, b in zip(first.ticks, last.ticks, strict=True)]
        waits = step["wait_ms"]
        print(
            f"{step['from_s']:6.0f} {step['rate'] / 1e3:4.0f} {waits['p50']:5.0f} {waits['p99']:5.0f} |",
            f"{written:12.0f} {read:5.0f} | {checkpoint_lag(last) / 1e6:19.1f} {archive_lag(last):12.1f} |",
            f"{cores[3] + cores[4]:4.1f} {cores[7]:7.1f}",
        )


def print_flow(samples: list[Sample]) -> None:
    """Prints what held requests back in each second. It needs nothing from the load, which may never finish."""
    print("second, k/s, view, window used/limit (k), longest queue (ms), refusals, lags (k), idle and stolen cores,")
    print("and the fullest thread of the load and of the replicas (% running+waiting for a core)")
    for second, (first, last) in enumerate(itertools.pairwise(samples)):
        seconds = last.time - first.time
        both = sorted(first.replicas.keys() & last.replicas.keys())
        gauges = [item for it in last.replicas.values() for item in it.metrics.items()]
        most = {name: max(value for other, value in gauges if other == name) for name in FLOW_GAUGES}
        delay, queue = max((value, name.split('"')[1]) for name, value in gauges if name.startswith("queue_delay"))
        refusals: Counter[str] = Counter()
        for replica in both:
            for name in last.replicas[replica].metrics:
                if reason := re.fullmatch(r'refusals_total.*reason="(\w+)".*', name):
                    refusals[reason[1]] += int(gain(first, last, replica, name))
        lags = (it.metrics.get("applied_position", 0) for _, it in sorted(last.replicas.items()))
        cores = [(b - a) / seconds / os.sysconf("SC_CLK_TCK") for a, b in zip(first.ticks, last.ticks, strict=True)]
        replicas = [fullest(first.replicas[it].threads, last.replicas[it].threads, seconds) for it in both]
        print(
            f"{second} {entries_between(first, last) / seconds / 1e3:.0f} v{most['view']:.0f}",
            f"{most['window_used_transfers'] / 1e3:.0f}/{most['window_limit_transfers'] / 1e3:.0f}",
            f"{queue}={delay * 1e3:.0f}",
            *(f"{reason}={count}" for reason, count in (+refusals).items()),
            ",".join(f"{(most['applied_position'] - it) / 1e3:.0f}" for it in lags),
            f"{cores[3] + cores[4]:.1f} {cores[7]:.1f} {fullest(first.load, last.load, seconds)[1]} {max(replicas)[1]}",
        )


def print_calls(samples: list[Sample]) -> None:
    """Prints which replicas the banks used in each second, and how long they waited there."""
    print("second, and for each replica: calls to write, their p50/p99 (ms), and the cores that it used")
    for second, (first, last) in enumerate(itertools.pairwise(samples)):
        cells = []
        for replica in sorted(first.replicas.keys() & last.replicas.keys()):
            before, after = first.replicas[replica], last.replicas[replica]
            ticks = after.user_ticks + after.kernel_ticks - before.user_ticks - before.kernel_ticks
            calls = gain(first, last, replica, 'call_duration_seconds_count{kind="write"}')
            waits = (quantile_ms(first, last, replica, 'call_duration_seconds{kind="write"}', it) for it in (0.5, 0.99))
            cores = ticks / os.sysconf("SC_CLK_TCK") / (last.time - first.time)
            cells.append(f"{replica}: {calls:5.0f} {'/'.join(f'{it:.0f}' for it in waits):>9} {cores:.2f}")
        print(f"{second:3}", *cells, sep=" | ")


def fullest(before: dict[str, Thread], after: dict[str, Thread], seconds: float) -> tuple[float, str]:
    """The greatest share of the time for which a thread ran or waited for a core, and that thread's figures."""
    found = [(0.0, "none")]
    for number in before.keys() & after.keys():
        ran = (after[number].ran - before[number].ran) / seconds / NANOS
        queued = (after[number].queued - before[number].queued) / seconds / NANOS
        found.append((ran + queued, f"{after[number].name}={100 * ran:.0f}+{100 * queued:.0f}"))
    return max(found)


def checkpoint_lag(sample: Sample) -> float:
    metrics = (it.metrics for it in sample.replicas.values())
    return max(it.get("applied_position", 0) - it.get("checkpoint_position", 0) for it in metrics)


def archive_lag(sample: Sample) -> float:
    metrics = (item for it in sample.replicas.values() for item in it.metrics.items())
    return max((value for name, value in metrics if name.startswith("archive_lag_seconds")), default=0)


def print_replicas(samples: list[Sample], primary: int) -> None:
    """Prints a column for each replica that was up throughout, with the primary's first."""
    first, last = samples[0], samples[-1]
    seconds, entries = last.time - first.time, entries_between(first, last)
    replicas = sorted(set.intersection(*(set(it.replicas) for it in samples)), key=lambda it: it ^ primary)
    use = {replica: thread_use(samples, replica) for replica in replicas}

    def row(title: str, cell: Callable[[int], str]) -> None:
        print(f"{title:26}" + "".join(f"{cell(replica):>12}" for replica in replicas))

    def busy(threads: list[Thread]) -> str:
        ran = [thread.ran for thread in threads]
        return f"{sum(ran) / entries:.0f} ({max(ran, default=0) / seconds / NANOS:.0%})"

    def each(replica: int, counter: str) -> float:
        return float(getattr(last.replicas[replica], counter) - getattr(first.replicas[replica], counter)) / entries

    def quantiles(histogram: str) -> Callable[[int], str]:
        return lambda it: "/".join(f"{quantile_ms(first, last, it, histogram, share):.1f}" for share in (0.5, 0.99))

    def named(name: str) -> Callable[[int], str]:
        return lambda it: busy(use[it].get(name, []))

    tick = NANOS / os.sysconf("SC_CLK_TCK")
    row("ns an entry (busiest)", lambda it: "primary" if it == primary else f"site {it // 2}")
    for name in sorted({name for groups in use.values() for name in groups}):
        if any(sum(thread.ran for thread in groups.get(name, [])) > 10 * entries for groups in use.values()):
            row(f" {name}", named(name))
    row("user/kernel", lambda it: f"{each(it, 'user_ticks') * tick:.0f}/{each(it, 'kernel_ticks') * tick:.0f}")
    row("waiting for a core", lambda it: f"{sum(t.queued for g in use[it].values() for t in g) / entries:.0f}")
    row("disk bytes written/read", lambda it: f"{each(it, 'written'):.0f}/{each(it, 'read'):.0f}")
    row("memory, MiB", lambda it: f"{last.replicas[it].metrics.get('resident_bytes', 0) / 2**20:.0f}")
    row("p50/p99 ms: append", quantiles("log_append_seconds"))
    row(" superblock", quantiles("superblock_flush_seconds"))
    stages = (re.fullmatch(r'stage_seconds_count\{stage="(\w+)"\}', it) for it in last.replicas[primary].metrics)
    for stage in (match[1] for match in stages if match):
        row(f" {stage}", quantiles(f'stage_seconds{{stage="{stage}"}}'))
    row(" whole call", quantiles('call_duration_seconds{kind="write"}'))


def print_return(samples: list[Sample], replicas: list[int]) -> None:
    """Prints how long `replicas`, which started just after the first sample, took to vote and to have everything."""

    def time_until(condition: Callable[[dict[str, float]], object]) -> str:
        for sample in samples[1:]:
            if all(condition(sample.replicas[it].metrics) for it in replicas):
                return f"within {sample.time - samples[0].time:.0f} s"
        return "NOT while the load lasted"

    # Releases before 0.6.0 show only their role, which also waits for the state machine to load.
    voting = time_until(lambda it: it.get("voting") or it.get('role{role="backup"}'))
    serving = time_until(lambda it: it.get("ready"))
    whole = time_until(lambda it: it.get("ready") and it.get("catch_up_progress_ratio") == 1)
    fetched = max(samples[-1].replicas[it].metrics.get("catch_up_bytes_total", 0) for it in replicas)
    print(f"the site voted {voting}, served {serving}, and was whole {whole}; each fetched {fetched / 1e6:.0f} MB")


def print_summary(samples: list[Sample], links: Counter[str], load: dict[str, Any]) -> None:
    first, last = samples[0], samples[-1]
    entries = entries_between(first, last)
    ticks = traffic = 0
    for one, other in itertools.pairwise(samples):
        for replica in one.replicas.keys() & other.replicas.keys():
            before, after = one.replicas[replica], other.replicas[replica]
            ticks += after.user_ticks + after.kernel_ticks - before.user_ticks - before.kernel_ticks
            traffic += after.written + after.read - before.written - before.read
    mean_replicas = sum(len(it.replicas) for it in samples) / len(samples)
    stolen = (last.ticks[7] - first.ticks[7]) / os.sysconf("SC_CLK_TCK") / (last.time - first.time)
    print("bytes an entry:", ", ".join(f"{link} {count / entries:.0f}" for link, count in sorted(links.items())))
    print(
        f"lags: checkpoint {max(map(checkpoint_lag, samples)) / 1e6:.1f}M entries,",
        f"archive {max(map(archive_lag, samples)):.1f} s,",
        f"feeds p99 {load.get('feeds', {}).get('lag_ms', {}).get('p99', 0):.0f} ms,",
        f"over a second until {load.get('feeds', {}).get('behind_until_s', 0):.0f} s;",
        f"load {load['own_busy_percent']}% busy, late by {load['own_delay_ms']['p99']:.0f} ms;",
        f"{stolen:.1f} cores stolen",
    )
    print(
        f"{load['rate']:.0f} a second, p50 {load['wait_ms']['p50']:.0f} ms,",
        f"worst p99 {load['worst_ten_seconds']['p99_ms']:.0f} ms,",
        f"worst second {max(it['wait_ms']['p99'] for it in load['timeline']):.0f} ms,",
        f"pause {load['longest_pause_ms']:.0f} ms, {ticks / os.sysconf('SC_CLK_TCK') / entries * 1e6:.2f} us,",
        f"{traffic / mean_replicas / entries:.0f} disk bytes, {load['shed'] + load['failed']} unanswered,",
        f"{load['wrong']} wrong, {'checked' if load['checked'] else 'NOT CHECKED'}",
    )
