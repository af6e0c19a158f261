"""Dead file systems, broken standard error, verify after kills, keys, web pages, a foreign store, levels."""

import fcntl
import struct

from harness import *
from store import Store, StoreCall


def loop(c):
    for i in ALL:
        m = f"{c.dir}/disk{i}"
        os.mkdir(m)
        subprocess.run(
            f"truncate -s 2G {m}.img && mkfs.ext4 -q -m 0 {m}.img && mount -o loop,commit=600 {m}.img {m}",
            shell=True,
            check=True,
        )
        MOUNTS.append(m)
        c.data[i] = m + "/data"
    return c


def shut(c, i):
    f = os.open(f"{c.dir}/disk{i}", os.O_RDONLY)
    fcntl.ioctl(f, 0x8004587D, struct.pack("I", 2))
    os.close(f)


def remount(c, i):
    m = f"{c.dir}/disk{i}"
    assert until(lambda: subprocess.run(["umount", m], stderr=subprocess.DEVNULL).returncode == 0, 20)
    subprocess.run(f"mount -o loop,commit=600 {m}.img {m}", shell=True, check=True)


c = loop(
    Cluster(geometry="tiny", flags=["--archive", "file://" + HOME + "/A", "--keep", "0s"], window="1s,1000")
).found()
acked = pay_batches(c, 10, 10000)
newest = c.status(0)["offeredLevel"]
stop = False


def w():
    while not stop:
        r = request([transfer() for _ in range(1000)])
        a = c.write(r, seconds=60)
        "code" in a or acked.append((r, a))
        time.sleep(0.1)


t = threading.Thread(target=w, daemon=True)
t.start()
dead = []
for k in range(2):
    p = c.primary()
    shut(c, p)
    dead.append(p)
    time.sleep(3)
    c.call(p, "Scrub", {}, timeout=3)
    n = len(acked)
    time.sleep(12)
    x = [c.call(i, "CreateTransfers", request([transfer()])).get("code") for i in ALL]
    check(
        "P47",
        f"{k + 1} file systems give EIO under a running primary: the rest serve",
        len(acked) > n and len(c.live()) == 6 and all(x[i] is None for i in ALL if i not in dead),
        (x, c.cli("status")[1]),
    )
print("    status --wait:", c.cli("status", "--wait", "2s")[0])
c.kill(*dead)
[remount(c, i) for i in dead]
c.start(*dead)
c.cli("status", "--wait", "60s")
bad = []
random.seed(11)
for k in range(40):
    i = random.choice(ALL)
    how = random.choice(["kill", "power", "wipe"])
    if how == "wipe":
        c.kill(i)
        shutil.rmtree(c.data[i])
        c.start(i)
        time.sleep(0.2 + random.random() * 0.5)
    if how != "kill":
        c.kill(i, how=signal.SIGSTOP)
        shut(c, i)
    c.kill(i)
    if how != "kill":
        remount(c, i)
    v = c.cli("verify", "--data", c.data[i])
    if v[0]:
        bad.append((how, v[0], v[1][-500:]))
    c.start(i)
    c.cli("status", "--wait", "60s")
check("P29", "verify is 0 after 40 kills, power cuts and cut-short rebuilds under load", not bad, f"{len(bad)}")
[print("    ", b) for b in bad[:6]]
stop = True
t.join()
check("P6", "nothing lost", not (l := missing(c, acked)), l)
check("P5", "converged", same_hash(c))
# receipt keys
keys = c.cli("receipt", "keys")[1]
c.kill(*ALL, how=signal.SIGTERM)
for i in (0, 1, 2):
    os.remove(c.data[i] + "/receipt-key")
    os.mkdir(c.data[i] + "/receipt-key")
c.start(*ALL)
check("P106", "three unusable keys delay no payment", "code" not in (a := c.write(request([transfer()]))), a)
check(
    "P106",
    "and no receipt is given with three signatures",
    c.call(4, "GetReceipt", {"position": a["firstPosition"]}).get("code") == "unavailable",
)
for i in (0, 1, 2):
    os.rmdir(c.data[i] + "/receipt-key")
check("P106", "receipts resume", "code" not in c.write({"position": a["firstPosition"]}, "GetReceipt"))
# a foreign store
d = Cluster("d", n=1).found()
d.kill(0)
before = fingerprint(HOME + "/A")
c.kill(*ALL)
before = fingerprint(HOME + "/A")
d.start(0, more=["--archive", "file://" + HOME + "/A"])
until(lambda: not d.live(), 10)
check(
    "P92",
    "another ledger's store: exit 2, nothing written",
    d.process[0].poll() == 2 and fingerprint(HOME + "/A") == before,
    (d.process[0].poll(), d.log(0)[-300:]),
)
# standard error
for name, target in (("full", "/dev/full"), ("a pipe that nobody reads", None)):
    e = Cluster("e" + name[0], n=1)
    e.format(0)
    out = open(target, "w") if target else subprocess.PIPE
    e.process[0] = p = subprocess.Popen(
        [MENDLOG, "start", *e.identity(0), "--peers", e.addresses(7500), "--listen", e.addresses(), "--insecure"],
        stderr=out,
        env=ENV,
    )
    CHILDREN.append(p)
    if not target:
        p.stderr.close()
    time.sleep(2)
    check(
        "P33",
        "standard error is " + name,
        p.poll() is None
        and "code" not in e.write(request([{"id": 1, "bank": 1, "currency": "GBP"}], "accounts"), "CreateAccounts", 5),
        p.poll(),
    )
    p.kill()
# web pages, secrets
f = Cluster("f", n=1, flags=["--archive", "s3://b?endpoint=http://127.81.0.1:1"])
ENV.update(AWS_ACCESS_KEY_ID="AKIASEEN", AWS_SECRET_ACCESS_KEY="SECRETSEEN")
f.found(waive=True)
time.sleep(3)
for ct in ("application/json", "text/plain"):
    k = f.connect(0)
    k.request(
        "POST",
        "/mendlog.v1.LedgerService/CreateTransfers",
        json.dumps(request([transfer()])),
        {"content-type": ct, "origin": "https://example.com"},
    )
    r = k.getresponse()
    check("P83", "a call from a web page is refused: " + ct, r.status != 200, r.read())
k = f.connect(0)
k.request("GET", "/metrics")
check(
    "P85",
    "no key in the log, status or metrics",
    "SEEN" not in f.log(0) + json.dumps(f.status(0)) + k.getresponse().read().decode(),
)
f.kill(0)
# levels
g = Cluster("g", flags=["--max-level", str(newest - 1)]).found()
g.flags = []
for i in range(5):
    g.kill(i, how=signal.SIGTERM)
    g.start(i)
    g.cli("status", "--wait", "30s")
check("P109", "no raise while one is old", g.cli("level", "raise", newest)[0] == 1)
g.kill(5)
check("P109", "no raise while one is down", g.cli("level", "raise", newest)[0] == 1)
g.start(5)
g.cli("status", "--wait", "30s")
time.sleep(1)
check("P137", "the raises that were refused changed nothing", all(g.status(i).get("level") == newest - 1 for i in ALL))
check("P109", "raise", g.cli("level", "raise", newest)[0] == 0)
g.kill(5)
shutil.rmtree(g.data[5])
g.start(5, more=["--max-level", str(newest - 1)])
until(lambda: g.process[5].poll() is not None, 15)
check(
    "P110",
    "an old release on an empty disk stops without writing",
    g.process[5].poll() not in (None, 0) and not fingerprint(g.data[5]),
    (g.process[5].poll(), list(fingerprint(g.data[5]))),
)
finish()
