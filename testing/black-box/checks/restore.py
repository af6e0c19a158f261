"""Restores, and old reads from a store that takes 50 ms."""

from harness import *
from store import Store, StoreCall

s = Store()
c = Cluster(geometry="tiny", flags=["--archive", s.url, "--keep", "0s"], window="1s,1000").found()
ids = [new_id() for _ in range(4)]
at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
cmds = [
    ("pay", "--from", 1, "--to", 3, "--amount", 9, "--id", ids[0]),
    ("hold", "--from", 1, "--to", 3, "--amount", 9, "--id", ids[1], "--created-at", at),
    ("post", ids[1], "--id", ids[2], "--created-at", at),
]
paid_at = json.loads(c.cli(*cmds[0], "--json")[1])["position"]
cmds.append(("return", "--position", paid_at, "--amount", 2, "--id", ids[3], "--created-at", at))
print("   ", [c.cli(*x)[0] for x in cmds])
c.cli("cycle", "close", 1)
acked = pay_batches(c, 30, 10000)
# On an idle ledger the horizon can take a minute to move.
assert until(
    lambda: (
        pay_batches(c, 1, 1, acked) and all(c.metric(i, "mendlog_id_window_horizon_position") > 100000 for i in ALL)
    ),
    120,
)
s.delay = 0.05
bal = c.write({"ids": [3]}, "GetAccounts")["accounts"]
for x in cmds + [
    ("cycle", "close", 1),
    ("cycle", "export", 1, "--bank", 3),
    ("statement", 3),
    ("statement", 1, "--before", 50000, "--limit", 1000),
    ("log", "--bank", 3),
    ("receipt", "get", "--position", 5),
    ("position-at", at),
]:
    t = time.time()
    r = c.cli(*x)
    check(
        "P111" if x in cmds else "P89",
        f"from the archive: {x[0]} {x[1] if len(str(x[1])) < 12 else ''} ({time.time() - t:.1f} s)",
        r[0] == 0,
        r,
    )
check("P111", "running commands again paid nothing", c.write({"ids": [3]}, "GetAccounts")["accounts"] == bal)
t = time.time()
check("P13", "late retry of 10,000", c.write(acked[1][0]) == acked[1][1])
print("   ", time.time() - t)
t = time.time()
check("P89", "whole log", not (l := missing(c, acked)), l)
print("   ", time.time() - t)
s.delay = 0


def restore(name, *more, n=6):
    d = Cluster(name, n=n, geometry="tiny", flags=[] if "--rehearsal" in more else c.flags)
    args = ["restore", "--archive", s.url, "--replicas", n, "--data", *d.data, *more]
    code, text = d.cli(*args)
    token = re.search(r"TOKEN: (\w+)", text)
    assert token, text
    for incarnation in set(re.findall(r"(?:from|of) incarnation (\d+)", text)):
        args += ["--gone", ",".join(f"{i}@{incarnation}" for i in ALL)]
    for wait in (0.02, 0.1, 0.2):
        try:
            d.cli(*args, "--confirm", token[1], timeout=wait)
        except subprocess.TimeoutExpired:
            pass
    code, text = d.cli(*args, "--confirm", token[1])
    assert code == 0, text
    d.start(*range(n))
    w = d.cli("status", "--wait", "8s")
    print("    status --wait:", w[0], w[1][-500:] if w[0] else "")
    return d


cut = int(acked[20][1]["firstPosition"])
keys = set(s.objects)
d = restore("drill", "--rehearsal", "--to-position", cut + 5, n=1)
check(
    "P102 P103 P119",
    "rehearsal to a position inside a request",
    int(d.status(0)["restoredPosition"]) == cut and not (l := missing(d, acked[:20])),
    d.status(0),
)
d.kill(0)
time.sleep(4)
check(
    "P103",
    "the real cluster goes on",
    len(c.live()) == 6 and pay_batches(c, 1, 1, acked) and not [k for k in s.objects if "superseded" in k],
)
pay_batches(c, 1, 1, acked, kind="TRANSFER_KIND_HOLD", timeoutSeconds=3)
end = int(acked[-1][1]["firstPosition"])
time.sleep(2)
c.kill(*ALL)
e = restore("five", "--to-position", cut - 1, n=5)
check("P102", "restored to five replicas, interrupted three times", not (l := missing(e, acked[:20])), l)
check("P99", "closed: no write", e.write(request([transfer()]), seconds=3).get("code") == "unavailable")
check("P14", "closed: a kept request gets its first answer", (x := e.write(acked[19][0], seconds=8)) == acked[19][1], x)
check(
    "P100",
    "a cursor from the lost part is refused",
    e.cli("log", "--after", cut + 3)[0] == 1 and e.cli("log", "--after", cut - 1)[0] == 0,
)
e.cli("open")
check("P97", "a lost request is fenced", (x := e.write(acked[25][0])).get("code") == "failed_precondition", str(x)[:200])
lost = dict(acked[25][0], incarnation=e.status(0)["incarnation"])
check(
    "P97",
    "kept retry unchanged, lost one runs once",
    e.write(acked[0][0]) == acked[0][1] and (x := e.write(lost)) == e.write(lost) and "code" not in x,
    str(x)[:200],
)
# the old cluster is started again, with clients still calling it
for delay in (0, 0.05, 0.2):
    s.delay = delay
    got = []
    stop = False

    def hammer(i):
        while not stop:
            r = request([transfer()])
            a = c.call(i, "CreateTransfers", r)
            if "code" not in a:
                got.append((r, a))
            else:
                time.sleep(0.005)

    ts = [threading.Thread(target=hammer, args=(i,)) for i in ALL]
    [t.start() for t in ts]
    t = time.time()
    c.start(*ALL)
    gone = until(lambda: not c.live(), 15, 0.02)
    t = time.time() - t
    stop = True
    [x.join() for x in ts]
    check(
        "P101",
        f"old replicas stop (store takes {delay} s; after {t:.1f} s; exit {[p.poll() for p in c.process.values()]})",
        gone,
    )
    check("P1 P101", "and acknowledge nothing first", not got, f"{len(got)} payments acknowledged")
    c.kill(*c.live())
print(c.log(0)[-700:])
s.delay = 0
e.kill(*range(5))
time.sleep(1)
f = restore("undo", "--salvage", *c.data[:3], "--from-incarnation", 0, "--bring-back")
check("P103", "undoing a restore loses nothing", not (l := missing(f, acked)), l)
finish()
