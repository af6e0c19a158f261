"""Two stores: repair of one from the other, repair from the archive, loss and accept-loss, a store that hangs at start-up."""

import socket

from harness import *

A, B = HOME + "/A", HOME + "/B"
c = Cluster(
    flags=["--archive", "file://" + A, "--archive", "file://" + B, "--keep", "0s"], geometry="tiny", window="1s,1000"
).found()
acked = pay_batches(c, 32, 10000)
assert until(
    lambda: pay_batches(c, 1, 1, acked) and all(c.metric(i, "mendlog_pruned_position") > 150000 for i in ALL), 60
)


def av(s, *m):
    return c.cli("archive", "verify", "--archive", "file://" + s, *m)


def logs(s):
    return sorted(p for p in glob.glob(s + "/*/log/*/*/*"))


check("P96", "both stores verify", av(A)[0] == 0 and av(B, "--replay")[0] == 0)
check("P13", "late retries get first answers", all(c.write(r) == a for r, a in acked[:6]))
x = json.loads(json.dumps(acked[0][0]))
x["transfers"][5]["amount"] = 2
check("P15", "changed late retry gets ALREADY_EXISTS", c.write(x).get("code") == "already_exists")
for p in logs(A)[:6]:
    flip(p, 100)
check("P96", "archive verify is 1 on damage", av(A)[0] == 1)
check("P89", "history is whole meanwhile", not (l := missing(c, acked)), l)
c.cli("scrub")
check("P93", "a damaged store is repaired from the other", until(lambda: av(A)[0] == 0, 60, 2), av(A)[1])
subprocess.run(["find", A, "-type", "f", "-delete"])
print("   archive verify of an emptied store:", av(A))
check(
    "P93",
    "an emptied store is filled again",
    until(
        lambda: (
            pay_batches(c, 1, 1, acked) and (lambda v: v[0] == 0 and v[1].count("\n") >= av(B)[1].count("\n"))(av(A))
        ),
        90,
        2,
    ),
    av(A)[1],
)
# With two anchors, an emptied one gets its records back only at the operator's word.
c.cli("anchor", "drop", "file://" + A)
assert until(lambda: glob.glob(A + "/mendlog-anchor/*"), 60)
# an entry damaged on all six
time.sleep(3)
P = int(acked[-1][1]["firstPosition"]) - 3000
c.kill(*ALL, how=signal.SIGTERM)
for i in ALL:
    w = locate(c, i, P)
    flip(f"{c.data[i]}/{w['file']}", w["offset"] + 5)
c.start(*ALL)
check(
    "P94",
    "an entry damaged on all six is repaired from the archive",
    "code" not in c.write(request([transfer()])) and c.cli("scrub")[0] == 0 and not (l := missing(c, acked)),
)
# loss
saved = {}
for s in (A, B):
    for p in logs(s):
        if "/log/0000/00000002/" in p or re.search(r"/log/\d+/0*2/", p):
            saved[p] = open(p, "rb").read()
            os.remove(p)
print("   removed", len(saved))
c.kill(*ALL)
c.start(*ALL)
c.cli("status", "--wait", "20s")
l = missing(c, acked, "--deadline", "5s")
print("   read:", l)
check(
    "P95",
    "lost archived entries stop writes",
    until(lambda: c.call(0, "CreateTransfers", request([transfer()])).get("code") == "data_loss", 60, 1),
)
print("   ", c.status(0).get("trouble"))
for p, b in saved.items():
    open(p, "wb").write(b)
check("P95", "objects put back resume writes", "code" not in c.write(request([transfer()]), seconds=60))
check("P89", "history whole", not (l := missing(c, acked)), l)
for s in (A, B):
    for p in logs(s):
        if re.search(r"/log/\d+/0*2/", p):
            os.remove(p)
c.kill(*ALL)
c.start(*ALL)
c.cli("status", "--wait", "20s")
missing(c, acked, "--deadline", "5s")
until(lambda: c.call(0, "CreateTransfers", request([transfer()])).get("code") == "data_loss", 60, 1)
check(
    "P14",
    "a retry gets its first answer while writes are refused",
    (x := c.call(1, "CreateTransfers", acked[-1][0])) == acked[-1][1],
    x,
)
print("   ", c.cli("archive", "accept-loss", "--epochs", 1))
check("P95", "accept-loss resumes writes", "code" not in c.write(request([transfer()])))
codes = [c.call(i, "CreateTransfers", r) for r, a in acked[:9] for i in (0,)]
check(
    "P95",
    "late retries: first answer or DATA_LOSS",
    all(x == a or x.get("code") == "data_loss" for x, (r, a) in zip(codes, acked)),
    [x.get("code") for x in codes],
)
print("   ", [x.get("code") for x in codes])
c.kill(*ALL)


def has_exited(process):
    """The kernel holds a thread that writes to a frozen file system, so only the main thread can be seen to end."""
    return process.poll() is not None or open(f"/proc/{process.pid}/stat").read().rpartition(") ")[2][0] == "Z"


# stores that hang from the start
hole = socket.socket()
hole.bind(("127.81.0.1", 0))
hole.listen(1000)
ENV.update(AWS_ACCESS_KEY_ID="t", AWS_SECRET_ACCESS_KEY="t")
m = HOME + "/frozen"
os.mkdir(m)
subprocess.run(
    f"truncate -s 50M {m}.img && mkfs.ext4 -q {m}.img && mount -o loop {m}.img {m} && fsfreeze -f {m}",
    shell=True,
    check=True,
)
MOUNTS.append(m)
try:
    for name, url in (
        ("s3", f"s3://b?endpoint=http://127.81.0.1:{hole.getsockname()[1]}"),
        ("dir", f"file://{m}/store"),
    ):
        d = Cluster(name, flags=["--archive", url], geometry="tiny")
        t = time.time()
        try:
            # A frozen file system still answers reads, and a new ledger's store may be empty.
            d.found(waive=name == "s3")
            ok = True
        except SystemExit:
            ok = False
        check("P91 P152", f"a {name} store that hangs keeps no replica from starting ({time.time() - t:.1f} s)", ok)
        t = time.time()
        d.process[0].terminate()
        check(
            "P91",
            f"SIGTERM with a hung {name} store",
            until(lambda: has_exited(d.process[0]), 15),
            d.log(0)[-300:],
        )
        for p in d.process.values():
            p.kill()
finally:
    subprocess.run(["fsfreeze", "-u", m])
finish()
