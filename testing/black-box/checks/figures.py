"""Some of the figures of docs/performance.md, and a replica that is 100 million entries behind.

It judges times, so it runs alone. It needs 60 GB in TMPDIR. Each limit is the worst that the documents give.
"""

from harness import *

BEHIND = 100_000_000
if shutil.disk_usage(HOME).free < 60e9:
    set_up_failed("it needs 60 GB")
c = Cluster().found()
PEAK = ["--rate", 150_000, "--clients", 900]


def bench(*flags, meanwhile=lambda: None):
    accounts = ["--accounts", 1_000_000, "--first-account", 1000, "--first-bank", 10]
    command = [MENDLOG, "bench", "--json", *map(str, [*accounts, *flags])]
    load = subprocess.Popen(command, env=c.environment(), stdout=subprocess.PIPE)
    CHILDREN.append(load)
    meanwhile()
    report = load.communicate()[0]
    return set_up_failed(f"bench ended with {load.returncode}") if load.returncode else json.loads(report)


def p99s(report):
    return sorted(step["wait_ms"]["p99"] for step in report["timeline"] if step.get("wait_ms"))


position = lambda: int(c.status(c.primary())["commitPosition"])


def size(i, recycled=False):
    files = [it for it in os.scandir(c.data[i]) if it.name.startswith("recycled-") == recycled]
    return sum(it.stat().st_blocks * 512 for it in files)


report = bench(*PEAK, "--duration", "15s")
p50, p99 = report["wait_ms"]["p50"], p99s(report)[len(p99s(report)) // 2]
check(
    "P146",
    f"at {report['rate']:.0f} a second: p50 {p50} ms, and p99 {p99} ms in a typical second",
    report["rate"] > 147_000 and p50 <= 10 and p99 <= 26,
)


def kill_the_primary():
    time.sleep(5)
    c.kill(primary := c.primary())
    time.sleep(1)
    c.start(primary)


def restart_each():
    time.sleep(3)
    for i in ALL:
        c.await_spare()
        c.kill(i, how=signal.SIGTERM)
        c.start(i)


pause = bench(*PEAK, "--duration", "10s", meanwhile=kill_the_primary)["longest_pause_ms"]
check("P146", f"the primary's death pauses writes for {pause} ms", pause <= 334)
pause = bench(*PEAK, "--duration", "20s", meanwhile=restart_each)["longest_pause_ms"]
check("P130 P146", f"a rolling restart pauses them for {pause} ms", pause <= 190)

c.await_spare()
absent = (c.primary() + 1) % 6
present = (absent + 1) % 6
c.kill(absent)
first, first_size, rates = position(), size(present), []
while position() - first < BEHIND:
    rates.append(bench("--batch", 8000, "--clients", 8, "--in-flight", 2, "--duration", "10s")["rate"])
entries = position()
each = (size(present) - first_size) / (entries - first)
check(
    "P146",
    f"full batches on five replicas: {min(rates):.0f} to {max(rates):.0f} a second",
    sorted(rates)[len(rates) // 2] >= 1e6,
)
check("P146", f"each takes {each:.0f} bytes of disk", each <= 85 + 4 + 1 + 18e6 / BEHIND)
# The files that are kept for reuse were the inputs of compactions, which have an allowance of their own.
check("P146", f"and {(kept := size(present, recycled=True)) / 1e9:.1f} GB is kept for reuse", kept <= 10e9)
budget = 1.05 * (512 + (128 * 1_000_000 + 2 * entries) / 2**20)
check("P146", f"a replica has needed {c.peak_mib()} MiB of a budget of {budget:.0f}", c.peak_mib() <= budget)
seconds = []


def catch_up():
    time.sleep(5)
    began = time.time()
    c.start(absent)
    if c.cli("status", "--wait", "80s")[0] == 0:
        seconds.append(round(time.time() - began))


report = bench(*PEAK, "--duration", "90s", meanwhile=catch_up)
name = f"{entries - first} entries are fetched in {seconds} s, and the worst second's p99 is {p99s(report)[-1]} ms"
check("P56", name, seconds and p99s(report)[-1] <= 1000)
finish()
