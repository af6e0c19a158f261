"""Old disks, lost entries, wrong directories, verify and inspect."""

from harness import *

c = Cluster().found()
acked = pay_batches(c, 5, 200)


# two and three old disks
def snap(i):
    c.kill(i, how=signal.SIGSTOP)
    subprocess.run(["cp", "-a", c.data[i], c.data[i] + ".old"])
    c.kill(i, how=signal.SIGCONT)


def back(i):
    shutil.rmtree(c.data[i])
    os.rename(c.data[i] + ".old", c.data[i])


for name, old, down, restart in [
    ("three old disks, three that did not restart", [0, 1, 2], [4, 5], False),
    ("power cut, two old among five", [0, 1], [4, 5], 5),
    ("power cut, three old among six", [0, 1, 2], [4, 5], 6),
    ("power cut, one old among four", [0], [4, 5], 4),
]:
    assert c.cli("status", "--wait", "40s")[0] == 0
    for i in old:
        snap(i)
    if restart:
        c.kill(*down)
    else:
        c.kill(*down, how=signal.SIGSTOP)
    # only 0..3 hold these
    for _ in range(3):
        r = request([transfer() for _ in range(50)])
        a = until(lambda: (lambda x: None if "code" in x else x)(c.call(3, "CreateTransfers", r)), 30)
        acked.append((r, a))
    if restart:
        c.kill(0, 1, 2, 3)
        [back(i) for i in old]
        first = {5: [0, 1, 2, 4, 5], 6: [0, 1, 2, 3, 4, 5], 4: [0, 1, 4, 5]}[restart]
        c.start(*first)
    else:
        c.kill(*old)
        [back(i) for i in old]
        c.kill(*down, how=signal.SIGCONT)
        c.start(*old)
        first = list(ALL)
    pay_batches(c, 1, 10, acked)
    check("P37 P38 P39", name, not (l := missing(c, acked)), l)
    c.start(*[i for i in ALL if i not in first])
check("P5 P36", "converged after old disks", c.cli("status", "--wait", "40s")[0] == 0 and same_hash(c))
# no intact copy
c.kill(*ALL, how=signal.SIGTERM)
P = 500
w = locate(c, 0, P)
before = fingerprint(c.data[0])
check("P29", "verify is 0 on a sound disk", c.cli("verify", "--data", c.data[0])[0] == 0)
check(
    "P30", "inspect is 1 beyond the log", c.cli("inspect", "--data", c.data[0], "--position", 10**7, "--json")[0] == 1
)
check("P29 P30", "verify and inspect change nothing", fingerprint(c.data[0]) == before)
for i in ALL:
    flip(f"{c.data[i]}/{w['file']}", w["offset"] + w["length"] // 2)
check("P29", "verify is 1 on damage", c.cli("verify", "--data", c.data[0])[0] == 1)
c.start(*ALL)
time.sleep(5)
a = [c.call(i, "CreateTransfers", request([transfer()])) for i in ALL]
check("P4 P21", "no intact copy: writes get DATA_LOSS", all(x.get("code") == "data_loss" for x in a), a)
check(
    "P21 P54",
    "status names the entry",
    any(str(P) in c.status(i).get("trouble", "") for i in ALL),
    [c.status(i).get("trouble") for i in ALL],
)
a = c.call(0, "GetAccounts", {"ids": [1]})
print("   read meanwhile:", a)
flip(f"{c.data[4]}/{w['file']}", w["offset"] + w["length"] // 2)
check("P23", "bytes put back under one replica resume it", "code" not in (a := c.write(request([transfer()]))), a)
check("P1", "nothing lost", not (l := missing(c, acked)), l)
check("P31", "scrub", c.cli("scrub")[0] == 0)
check("P5", "converged", same_hash(c))
# splice: a different entry of one block on each replica
c.kill(*ALL, how=signal.SIGTERM)
for i in ALL:
    w = locate(c, i, 600 + i)
    flip(f"{c.data[i]}/{w['file']}", w["offset"] + 3)
c.start(*ALL)
check(
    "P9",
    "six different entries of one block",
    "code" not in c.write(request([transfer()])) and not (l := missing(c, acked)) and c.cli("scrub")[0] == 0,
)
# wrong directories
d = Cluster("d").found()
pay_batches(d, 1, 10)
d.kill(*ALL, how=signal.SIGTERM)


def refused(name, data, replica, cluster="c"):
    before = fingerprint(data)
    try:
        code, text = c.cli(
            "start",
            "--data",
            data,
            "--cluster",
            cluster,
            "--replica",
            replica,
            "--peers",
            d.addresses(7500),
            "--listen",
            d.host + ":7409",
            "--insecure",
            timeout=8,
        )
    except subprocess.TimeoutExpired:
        code, text = 0, "still running"
    check("P42", name, code != 0 and (data in c.data or fingerprint(data) == before), text)


refused("another replica's directory", d.data[1], 2)
refused("another cluster's name", d.data[1], 1, "x")
refused("a directory in use", c.data[1], 1)
check("P41", "format refuses a used directory", d.format(1)[0] != 0)
c.kill(5, how=signal.SIGTERM)
own = c.data[5]
c.data[5] = d.data[5]
before = fingerprint(d.data[5])
c.start(5)
seen = []
until(lambda: seen.append(c.call(5, "GetAccounts", {"ids": [1]})) or c.process[5].poll() is not None, 20)
check(
    "P43",
    "another founding: never answers, exits, unchanged",
    all("code" in x for x in seen) and c.process[5].poll() not in (None, 0) and fingerprint(d.data[5]) == before,
    (seen[-1], c.process[5].poll()),
)
c.data[5] = own
c.start(5)
e = Cluster("e")
e.start(*ALL)
time.sleep(5)
check(
    "P40",
    "six empty directories found nothing",
    "code" in e.call(0, "CreateAccounts", request([{"id": 1, "bank": 1, "currency": "GBP"}], "accounts")),
)
e.kill(*ALL)
# formatted by mistake
c.cli("status", "--wait", "30s")
c.kill(0, 1, 2)
for i in (0, 1, 2):
    shutil.rmtree(c.data[i])
    c.format(i)
c.start(0, 1, 2)
check(
    "P41",
    "three formatted by mistake rebuild",
    "code" not in c.write(request([transfer()]))
    and not (l := missing(c, acked))
    and c.cli("status", "--wait", "40s")[0] == 0
    and same_hash(c),
)
# recycled files, recover
pay_batches(c, 2, 100, acked)
c.kill(*ALL)
for i in (0, 2, 4):
    shutil.rmtree(c.data[i])
    os.mkdir(c.data[i])
code, text = c.cli("recover", "--data", *c.data, "--replica", "0,1,2,3,4,5")

token = re.search(r"--confirm (\w+)", text)
print("   ", [l for l in text.splitlines() if "witnesses" in l])
code, text = c.cli("recover", "--data", *c.data, "--replica", "0,1,2,3,4,5", "--confirm", token[1])
check("P162", "recover refuses until the old replicas are named as gone", code != 0 and "nothing shows that replicas {0, 1, 2, 3, 4, 5} of" in text, text)
c.cli("recover", "--data", *c.data, "--replica", "0,1,2,3,4,5", "--gone", "0,1,2,3,4,5", "--confirm", token[1])
c.start(*ALL)
c.cli("open", "--deadline", "30s")
check(
    "P45",
    "recover from three disks keeps all",
    "code" not in c.write(request([transfer()])) and not (l := missing(c, acked)),
    l,
)
check("P5", "converged", c.cli("status", "--wait", "40s")[0] == 0 and same_hash(c))
finish()
