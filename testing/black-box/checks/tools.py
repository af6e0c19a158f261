"""Mistaken flags, exit codes, verify against each file, feeds by time, odd JSON."""

from harness import *

c = Cluster(geometry="tiny", flags=["--archive", "file://" + HOME + "/A", "--keep", "0s"], window="1s,1000").found()
acked = pay_batches(c, 26, 10000)
time.sleep(5)
pay_batches(c, 1, 10)
stamp = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))
for more in ([], ["--bank", "1"]):
    since = int(time.time()) + 4
    p = subprocess.Popen(
        [MENDLOG, "log", "--follow", "--since", stamp(since), "--addresses", c.addresses(), *more],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=ENV,
    )
    CHILDREN.append(p)
    pay_batches(c, 30, 1, pause=0.2)
    time.sleep(1)
    p.kill()
    lines = p.stdout.read().splitlines()
    early = [l for l in lines if l.split()[1][:19] < stamp(since)[:19]]
    check(
        "P71",
        f"a followed feed has nothing before `since` {more}",
        lines and not early,
        (stamp(since), len(early), len(lines), early[:2]),
    )


def raw(body):
    k = c.connect(0)
    k.request("POST", "/mendlog.v1.LedgerService/CreateTransfers", body, {"content-type": "application/json"})
    return json.loads(k.getresponse().read())


base = lambda extra: (
    '{"clientId":"%s","requestNumber":1,"transfers":[{"id":"%s","debitAccount":1,"creditAccount":2,%s}]}'
    % (new_id(), new_id(), extra)
)
for extra in (
    '"amount":1,"kind":99',
    '"amount":1,"kind":"TRANSFER_KIND_HOLDD"',
    '"amount":1,"kind":"hold"',
    '"amount":1,"amount":2',
    '"amount":-1',
    '"amount":1.0',
    '"amount":1E0',
    '"amount":" 1"',
    '"amount":1,"kind":4294967297',
    '"amount":18446744073709551617',
    '"amount":1,"credit_account":3',
    '"amount":1,"kind":"1"',
    '"amount":1,"linked":"true"',
    '"amount":1,"createdAt":1.7e18',
    '"amount":1,"timeoutSeconds":5',
):
    check("P72", "refused: " + extra, (x := raw(base(extra))).get("code") == "invalid_argument", x)
c.kill(5, how=signal.SIGTERM)
check("P31", "scrub fails with a replica down", c.cli("scrub")[0] != 0)
check("P53", "status --wait fails with a replica down", c.cli("status", "--wait", "1s")[0] == 5)


def start(data, peers, *more):
    before = fingerprint(data)
    try:
        code, text = c.cli(
            "start",
            "--data",
            data,
            "--cluster",
            "c",
            "--replica",
            0,
            "--peers",
            peers,
            "--listen",
            c.host + ":7409",
            "--insecure",
            *more,
            timeout=5,
        )
    except subprocess.TimeoutExpired:
        code, text = 0, "running"
    return code, fingerprint(data) == before, text[-200:]


c.start(5)
c.cli("status", "--wait", "30s")
c.kill(0, how=signal.SIGTERM)
check(
    "P42",
    "one peer instead of six",
    (x := start(c.data[0], c.host + ":7509", "--geometry", "tiny"))[0] != 0 and x[1],
    x,
)
check("P42", "another geometry", (x := start(c.data[0], c.addresses(7500)))[0] != 0 and x[1], x)
check(
    "P29",
    "verify of a running replica, and of nothing, is not 0",
    c.cli("verify", "--data", c.data[1])[0] != 0
    and c.cli("verify", "--data", HOME + "/none")[0] != 0
    and (os.mkdir(HOME + "/none") or c.cli("verify", "--data", HOME + "/none")[0] != 0),
)
missed = []
names = sorted(os.listdir(c.data[0]))
for name in names:
    p = f"{c.data[0]}/{name}"
    b = open(p, "rb").read()
    if name.startswith("recycled") or len(b) < 100 or not any(b[:4096]):
        continue
    flip(p, 70)
    v1 = c.cli("verify", "--data", c.data[0])[0]
    flip(p, 70)
    os.rename(p, HOME + "/aside")
    v2 = c.cli("verify", "--data", c.data[0])[0]
    os.rename(HOME + "/aside", p)
    if (v1, v2) != (1, 1):
        missed.append((name, v1, v2))
print("    files:", len(names), "verify passes with these flipped, or absent:", missed)
print("   ", [n for n in names if n.startswith(("manifest", "snapshot"))])
finish()
