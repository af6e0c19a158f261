"""Boundary values in every call, as the operator and as a bank; rights; limits; certificates."""

import collections
import socket

from harness import *

random.seed(7)
c = Cluster(
    tls=True,
    flags=["--archive", "file://" + HOME + "/A", "--keep", "0s", "--deny-list", HOME + "/deny"],
    geometry="tiny",
    window="1s,1000",
)
open(HOME + "/deny", "w").close()
c.found()
r0 = request([transfer(reference="SECRET")])
a0 = c.write(r0, who="bank-1")
p0 = int(a0["firstPosition"])
id0 = r0["transfers"][0]["id"]
h = request([transfer(kind="TRANSFER_KIND_HOLD", timeoutSeconds=3000)])
hp = int(c.write(h, who="bank-1")["firstPosition"])
c.cli("cycle", "close")
B = lambda m, b, who="bank-3": c.call(1, m, b, who)
check("P78", "no other bank's balance", "accounts" not in B("GetAccounts", {"ids": [1, 2]}))
check(
    "P78",
    "no other bank's statement, same error as for no account",
    B("GetStatement", {"account": 1}).get("code") == "not_found" == B("GetStatement", {"account": 99}).get("code"),
)
check(
    "P78",
    "no other bank's transfer",
    all(
        "entries" not in B("GetTransfers", {"ids": [id0], **m})
        for m in ({}, {"senderBank": 1}, {"since": 0}, {"senderBank": 1, "since": 0})
    ),
)
check(
    "P78",
    "no other bank's hold, payment or receipt",
    "holds" not in B("GetHolds", {"positions": [hp]})
    and B("GetReturnable", {"paymentPosition": p0}).get("code") == "not_found"
    and B("GetReceipt", {"position": p0}).get("code") == "not_found"
    and B("GetReceipt", {"transferId": id0, "senderBank": 1}).get("code") == "not_found",
)
x = [B(m, {"bank": 1}).get("code") for m in ("ListOpenHolds", "ListAccounts", "GetLimits", "GetPositions", "GetCycle")]
check("P78", "no other bank's lists", set(x) == {"permission_denied"}, x)
x = [B("Scrub", {}), B("GetStateHash", {}), B("ApplyControls", request([{"closeCycle": {}}], "controls"))]
check("P80", "operator's calls denied", all(y.get("code") == "permission_denied" for y in x), x)
check(
    "P77",
    "no debit of another's account",
    c.write(request([transfer(1, 3)]), who="bank-3")["outcomes"] == ["OUTCOME_NOT_PERMITTED"],
)
check("P20", "same client ID, another bank", c.write(r0, who="bank-3")["firstPosition"] != a0["firstPosition"])
k = c.connect(0, "bank-3")
k.request("GET", "/metrics")
check("P80", "no metrics for a bank", k.getresponse().status == 403)
check(
    "P78",
    "no other bank's feed",
    c.cli("log", "--bank", 1, who="bank-3")[0] == 1 and "SECRET" not in c.cli("log", who="bank-3")[1],
)
check(
    "P72",
    "decimal amounts and unknown fields are refused",
    all(
        B("CreateTransfers", request([t]), "bank-1").get("code") == "invalid_argument"
        for t in (
            transfer(amount="25.00"),
            transfer(amount=25.0),
            transfer(amount="1e2"),
            transfer(knid="TRANSFER_KIND_HOLD"),
        )
    ),
)
# follow heartbeat
p = subprocess.Popen(
    [
        MENDLOG,
        "log",
        "--follow",
        "--progress",
        "--json",
        "--addresses",
        c.addresses(),
        "--tls-ca",
        c.certs + "/ca.pem",
        "--tls-cert",
        c.certs + "/bank-3.pem",
        "--tls-key",
        c.certs + "/bank-3.key",
    ],
    stdout=subprocess.PIPE,
    text=True,
    env=ENV,
)
CHILDREN.append(p)
pay_batches(c, 30, 1, pause=0.1)
p.kill()
n = p.stdout.read().count("\n")
check("P114", f"a following bank hears progress ({n} lines in about 4 s)", n >= 6)
# limits
c.cli("limits", "set", "--bank", 1, "--transfers-per-second", 0, "--new-clients-per-hour", 0)
check("P14", "a retry gets its answer at limit 0", all(c.call(i, "CreateTransfers", r0, "bank-1") == a0 for i in ALL))
check(
    "P74",
    "a new request is refused at limit 0",
    B("CreateTransfers", request([transfer()]), "bank-1").get("code") == "resource_exhausted",
)
c.cli("limits", "set", "--bank", 1, "--transfers-per-second", 100, "--new-clients-per-hour", "default")
t = time.time()
n = 0
while time.time() - t < 5:
    n += 10 * (
        "code" not in c.call(random.choice(ALL), "CreateTransfers", request([transfer() for _ in range(10)]), "bank-1")
    )
check("P74", f"100 a second lets {n} through in 5 s", n <= 620)
c.cli("limits", "set", "--bank", 1, "--transfers-per-second", "default", "--new-clients-per-hour", 5)
n = sum("code" not in B("CreateTransfers", request([transfer()]), "bank-1") for _ in range(20))
check("P74", f"5 new clients an hour lets {n} through", n <= 5)
c.cli("limits", "set", "--bank", 1, "--new-clients-per-hour", "default")
# certificates
o = Cluster("o", tls=True)
shutil.copy(o.certs + "/bank-1.pem", c.certs + "/foreign.pem")
shutil.copy(o.certs + "/bank-1.key", c.certs + "/foreign.key")
c.cli("certs", "--dir", c.certs, "--cluster", "c", "--issue", "bank-9", "--valid-for", "6s")
k = c.connect(0, "bank-9")


def again(k):
    try:
        k.auto_open = 0 if k.sock else 1
        k.request("POST", "/mendlog.v1.ReplicaService/GetStatus", "{}", {"content-type": "application/json"})
        return b"cluster" in k.getresponse().read()
    except Exception:
        return False


ok = again(k)
k5 = c.connect(0, "bank-5")
ok5 = again(k5)
open(HOME + "/deny", "w").write("bank-5\n")
time.sleep(9)
check(
    "P81",
    "expired certificate: cut off and refused",
    ok and not again(k) and B("GetStatus", {}, "bank-9").get("code") == "no_connection",
)
check(
    "P81",
    "denied bank: cut off and refused",
    ok5 and not again(k5) and B("GetStatus", {}, "bank-5").get("code") == "no_connection",
)
check(
    "P81",
    "another CA, and a replica's certificate, are refused",
    B("GetStatus", {}, "foreign").get("code") == "no_connection" == B("GetStatus", {}, "replica-0").get("code"),
)
# boundary values, over pruned history
pay_batches(c, 25, 10000)
until(lambda: pay_batches(c, 1, 1) and c.metric(0, "mendlog_pruned_position") > 70000, 30)
end = int(c.status(0)["commitPosition"])
now = time.time_ns()
U = lambda: str(
    random.choice(
        [
            0,
            0,
            1,
            2,
            3,
            p0,
            hp,
            end,
            end + 1,
            random.randrange(end),
            2**31,
            2**32 - 1,
            2**32,
            2**45 - 1,
            2**45,
            2**56,
            2**63 - 1,
            2**63,
            2**64 - 2,
            2**64 - 1,
            now,
            now - 10**10,
        ]
    )
)
W = lambda: random.choice([0, 1, 2, 3, 255, 256, 1000, 10000, 2**31 - 1, 2**31, 2**32 - 1])
I = lambda: random.choice([id0, h["transfers"][0]["id"], new_id(), "ffffffff-ffff-ffff-ffff-ffffffffffff"])
A = lambda: random.choice([1, 2, 3, U()])


def some(**f):
    return {k: v for k, v in f.items() if random.random() < 0.6}


def T():
    kind = random.choice([0, 1, 2, 3, 5])
    t = dict(
        id=I() if random.random() < 0.2 else new_id(),
        kind=kind,
        debitAccount=A(),
        creditAccount=A(),
        amount=random.choice([1, U()]),
        **some(createdAt=U()),
    )
    if kind == 1:
        t["timeoutSeconds"] = random.choice([1, 2592000, W()])
    if kind in (2, 3):
        t["holdId"] = I()
    if kind == 5:
        t["original"] = dict(id=I(), position=U(), time=U(), amount=U(), seal=U())
    return t


def C():
    return random.choice(
        [
            {"setLimit": dict(limit=random.randint(1, 7), **some(bank=W(), value=U()))},
            {"acceptArchiveLoss": {"epochs": W()}},
            {"open": {"incarnation": U()}},
            {"setOverdraftLimit": dict(account=A(), overdraftLimit=U())},
            {"setNetDebitCap": dict(bank=W(), currency="GBP", **some(cap=U()))},
            {"closeCycle": {"cycle": U()}},
            {"raiseLevel": {"level": W()}},
            {"freezeAccount": dict(account=A())},
            {"setBankStatus": dict(bank=W(), status=random.choice([1, 1, 1, 2, 3]))},
            {"moveHorizon": dict(position=U(), time=U(), epochs=W())},
        ]
    )


client = new_id()
G = {
    "GetAccounts": lambda: {"ids": [U(), U()]},
    "GetTransfers": lambda: dict(ids=[I()], **some(senderBank=W(), since=U(), until=U())),
    "GetHolds": lambda: {"positions": [U(), U()]},
    "ListOpenHolds": lambda: some(bank=W(), afterDeadline=U(), afterPosition=U(), limit=W()),
    "ListAccounts": lambda: some(bank=W(), afterAccount=U(), limit=W()),
    "GetLogPosition": lambda: {"time": U()},
    "GetStatement": lambda: dict(
        account=A(), **some(beforePosition=U(), limit=random.choice([1, 2, 100]), since=U(), until=U())
    ),
    "GetLimits": lambda: some(bank=W()),
    "GetPositions": lambda: some(bank=W()),
    "GetCycle": lambda: some(cycle=U(), bank=W()),
    "GetReturnable": lambda: {"paymentPosition": U()},
    "GetReceipt": lambda: some(position=U(), withRequest=True),
    "GetConsistency": lambda: {"oldSize": U()},
    "CreateTransfers": lambda: dict(clientId=random.choice([client, new_id()]), requestNumber=U(), transfers=[T()]),
    "CreateAccounts": lambda: request([dict(id=U(), bank=W(), currency="GBP", overdraftLimit=U())], "accounts"),
    "ApplyControls": lambda: request([C()], "controls"),
}


codes = collections.Counter()
slow = []
odd = {}
t = time.time()
conns = {}
while time.time() - t < 40:
    m = random.choice(list(G))
    b = G[m]()
    who = random.choice(["operator", "operator", "bank-1", "bank-2"])
    i = random.choice(ALL)
    s = time.time()
    try:
        k = conns.get((i, who)) or conns.setdefault((i, who), c.connect(i, who))
        k.request("POST", "/mendlog.v1.LedgerService/" + m, json.dumps(b), {"content-type": "application/json"})
        x = json.loads(k.getresponse().read())
    except Exception as e:
        x = {"code": "no_connection", "message": repr(e)}
        conns.pop((i, who))
    codes[x.get("code", "ok")] += 1
    if x.get("code") in ("unavailable", "internal", "unknown", "no_connection", "data_loss"):
        odd.setdefault((m, x["code"]), (who, b, x))
    if time.time() - s > 5:
        slow.append((m, b))
print("   ", dict(codes))
[print("   ", k, str(v)[:500]) for k, v in odd.items()]
check("P49", "no call over 5 s", not slow, slow)
for port in (7400, 7500):
    for n in range(100):
        s = socket.create_connection((c.host, port))
        try:
            s.sendall(random.choice([b"", b"\x16\x03\x01"]) + random.randbytes(random.randint(1, 3000)))
        except OSError:
            pass
        s.close()
check(
    "P33",
    "all six alive, no panic",
    len(c.live()) == 6 and not any("panic" in c.log(i) for i in ALL),
    [c.log(i)[-300:] for i in ALL],
)
check("P28", "converged", same_hash(c))
c.kill(*ALL)
c.start(*ALL)
check("P33", "restart and converge", c.cli("status", "--wait", "40s")[0] == 0 and same_hash(c))
# no quorum
c.kill(0, 1, 2)
out = []


def one(m):
    s = time.time()
    x = c.call(4, m, G[m]())
    out.append((round(time.time() - s, 1), m, x.get("code")))


ts = [threading.Thread(target=one, args=(m,)) for m in G for _ in range(3)]
[t.start() for t in ts]
[t.join() for t in ts]
check(
    "P49",
    "with three down every call ends in 5 s, with an error",
    all(s < 5 and code for s, m, code in out),
    sorted(out)[-3:] + [o for o in out if not o[2]],
)
finish()
