"""Small disks with an archive: pruning for room, an outage until the disks are full, and moving to another store."""

from harness import *
from store import Store, StoreCall

s = Store()
c = Cluster(geometry="tiny", flags=["--archive", s.url, "--reserve", "16MiB"], window="1s,1000")
for i in ALL:
    os.mkdir(m := f"{c.dir}/d{i}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "none", m], check=True)
    MOUNTS.append(m)
    c.data[i] = m + "/data"
c.found()
acked = []


def load(n: int, seconds: int = 20, is_dated: bool = True) -> dict | None:
    """Sends `n` requests, and returns the first refusal."""
    for _ in range(n):
        date = {"createdAt": time.time_ns(), "namedByDate": True} if is_dated else {}
        r = request([transfer(**date) for _ in range(10000)])
        a = c.write(r, seconds=seconds)
        if "code" in a:
            return a
        acked.append((r, a))


# An undated ID is kept for good, and a million of those would take half of each disk.
a = load(100, is_dated=False)
check("P90", "undated IDs are accepted, or refused for lack of room", not a or a["code"] == "resource_exhausted", a)
check("P90", "1,000,000 dated entries then pass through disks of 80 MiB", not (a := load(100)), (a, c.cli("status")[1]))
real = StoreCall.do_PUT
for round in range(2):
    StoreCall.do_PUT = lambda self: (
        self.rfile.read(int(self.headers["content-length"])),
        self.reply(503, b"<Error><Code>SlowDown</Code></Error>"),
    )
    a = load(200, 5)
    check(
        "P51",
        "with the store down, disks fill and writes get RESOURCE_EXHAUSTED",
        a and a["code"] == "resource_exhausted",
        a,
    )
    check("P52", "reads continue", all("code" not in c.write({"ids": [1]}, "GetAccounts", 5) for _ in range(5)))
    if round:
        c.kill(*ALL)
        c.start(*ALL)
        time.sleep(5)
    StoreCall.do_PUT = real
    t = time.time()
    a = load(3, 90)
    check(
        "P51 P91",
        f"writes resume when the store is back ({time.time() - t:.0f} s; restarted: {round})",
        not a,
        c.cli("status")[1],
    )
    check("P90 P91", "every replica makes room for itself, and catches up", c.await_spare(), c.cli("status")[1])
check("P51", "nothing lost", not (l := missing(c, acked[::10])), l)
B = HOME + "/B"


def roll(flags):
    c.flags = flags + ["--reserve", "16MiB"]
    for i in ALL:
        c.kill(i, how=signal.SIGTERM)
        c.start(i)
        assert (w := c.cli("status", "--wait", "60s"))[0] == 0, w
        load(1)


s.delay = 0.05
roll(["--archive", s.url, "--archive", "file://" + B])
check(
    "P93",
    "a second store catches up",
    until(
        lambda: all(
            int(c.status(i)["archive"].get("lagMilliseconds", 0)) < 1000
            and c.status(i)["archive"]["stores"][1]["health"] == "healthy"
            for i in ALL
        ),
        120,
    ),
    c.cli("status")[1],
)
v = c.cli("archive", "verify", "--archive", "file://" + B, "--replay")
check("P93 P120", "once it shows no lag, it has everything", v[0] == 0, v[1][-600:])
code, text = c.cli("archive", "drop", s.url)
check("P165", "the first store is dropped, since the second is whole", code == 0, text)
roll(["--archive", "file://" + B])
check("P93", "nothing lost with the first store removed", not (l := missing(c, acked[::10])), l)
finish()
