"""Disks that hang for half a minute; a deny list that cannot be read."""

from harness import *

c = Cluster(geometry="tiny", flags=["--cache", "1MiB"])
for i in ALL:
    m = f"{c.dir}/disk{i}"
    os.mkdir(m)
    subprocess.run(
        f"truncate -s 1G {m}.img && mkfs.ext4 -q -m 0 {m}.img && mount -o loop {m}.img {m}", shell=True, check=True
    )
    MOUNTS.append(m)
    c.data[i] = m + "/data"
c.found()
acked = pay_batches(c, 6, 10000)


def freeze(who, how):
    [subprocess.run(["fsfreeze", how, f"{c.dir}/disk{i}"]) for i in who]


for name in ("the primary's disk", "all six disks"):
    who = [c.primary()] if name[0] == "t" else list(ALL)
    times = []
    ok = []
    end = time.time() + 30
    seen = []
    f = subprocess.Popen(
        [MENDLOG, "log", "--follow", "--after", c.status(0)["commitPosition"], "--addresses", c.addresses()],
        stdout=open(HOME + "/feed", "w"),
        env=ENV,
    )
    CHILDREN.append(f)

    def go(i, m, body):
        while time.time() < end:
            b = body()
            t = time.time()
            x = c.call(i, m, b)
            times.append((round(time.time() - t, 1), i, m, x.get("code", "ok")))
            time.sleep(0.2)
            if m == "CreateTransfers" and "code" not in x:
                acked.append((b, x))
                ok.append(time.time())

    G = {
        "CreateTransfers": lambda: request([transfer()]),
        "GetAccounts": lambda: {"ids": [1]},
        "GetStatus": dict,
        "GetStatement": lambda: {"account": 1, "beforePosition": random.randrange(60000)},
        "GetReceipt": lambda: {"position": random.randrange(5, 60000)},
        "GetConsistency": dict,
    }
    ts = [threading.Thread(target=go, args=(i, m, b)) for i in ALL for m, b in G.items()]
    [t.start() for t in ts]
    time.sleep(1)
    try:
        freeze(who, "-f")
        [t.join() for t in ts]
        time.sleep(3)
        feed = open(HOME + "/feed").read()
    finally:
        freeze(who, "-u")
    check(
        "P49 P54",
        f"{name} frozen for 30 s: {len(times)} calls, the longest {max(times)[0]} s",
        max(times)[0] < 5,
        sorted(times)[-4:],
    )
    if len(who) == 1:
        check("P47 P114", "writes and a feed go on", max(ok) > end - 3 and acked[-1][0]["transfers"][0]["id"] in feed)
    f.kill()
    check("P35", "recovers", c.cli("status", "--wait", "40s")[0] == 0 and not (l := missing(c, acked)))
c.kill(*ALL)
D = HOME + "/deny"
open(D, "w").write("bank-5\n")
d = Cluster("d", n=1, tls=True, flags=["--deny-list", D]).found()
out = lambda: time.sleep(2.5) or d.call(0, "GetStatus", {}, "bank-5").get("code") == "no_connection"
os.remove(D)
check("P81", "deny list removed: still denied", out())
open(D, "wb").write(b"\xff\xfe\n")
check("P81", "deny list not text: still denied", out())
os.remove(D)
d.kill(0)
d.start(0)
time.sleep(2)
check("P81", "no start without the deny list", not d.live() or out())
finish()
