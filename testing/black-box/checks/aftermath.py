"""Every command after a recovery and after a restore; all six disks replaced in turn."""

from harness import *

A = ["--archive", "file://" + HOME + "/A"]
c = Cluster(geometry="tiny", flags=A + ["--keep", "0s"], window="1s,1000").found()
acked = pay_batches(c, 1, 5)
c.cli("cycle", "close", 1)
pay_batches(c, 26, 10000, acked)
# On an idle ledger the horizon can take a minute to move.
assert until(
    lambda: pay_batches(c, 1, 1, acked) and all(c.metric(i, "mendlog_id_window_horizon_position") > 0 for i in ALL), 120
)
open(HOME + "/f.csv", "w").write("from,to,amount\n1,3,5\n1,3,5\n2,3,1\n")
cycle = 1
open(HOME + "/keys", "w").write(c.cli("receipt", "keys")[1])
c.cli("receipt", "checkpoint", "--keys", HOME + "/keys", "--output", HOME + "/trusted")
shutil.copy(HOME + "/keys", HOME + "/first-keys")
c.cli("receipt", "get", "--position", 6, "--keys", HOME + "/keys", "--output", HOME + "/first-receipt")


def everything(when):
    global cycle
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    pay_batches(c, 2, 5, acked)
    time.sleep(2)
    keys = c.cli("receipt", "keys")[1]
    open(HOME + "/keys", "a").write(keys)
    open(HOME + "/current-keys", "w").write(keys)
    first_payment = acked[0][0]["transfers"][0]["id"], "--position", acked[0][1]["firstPosition"]
    cmds = [
        ("cycle", "close", cycle + 1),
        ("pay", "--from", 1, "--to", 2, "--amount", 3),
        ("cycle", "close", cycle + 2),
        ("cycle", "export", 1, "--bank", 1),
        ("cycle", "export", cycle + 1, "--bank", 1),
        ("cycle", "export", cycle + 2, "--bank", 1),
        ("log", "--since", at),
        ("log", "--bank", 2, "--since", at),
        ("statement", 1, "--before", 9),
        ("import", HOME + "/f.csv", "--name", "x"),
        ("return", *first_payment, "--amount", 1) if cycle == 1 else ("holds", "--bank", 1),
        ("receipt", "get", "--position", 6, "--keys", HOME + "/current-keys"),
        ("receipt", "checkpoint", "--keys", HOME + "/keys", "--trusted", HOME + "/trusted"),
        (
            "bench",
            "--rate",
            500,
            "--duration",
            "2s",
            "--clients",
            2,
            "--accounts",
            10,
            "--followers",
            2,
            "--first-bank",
            50,
            "--threads",
            1,
        ),
        ("scrub",),
        ("archive", "verify", *A, "--replay"),
    ]
    cycle += 2
    bad = [(x, r[0], r[1][-300:]) for x in cmds if (r := c.cli(*x))[0]]
    check("P45 P68 P105", f"{len(cmds)} commands {when}", not bad, bad)
    own, mixed = (c.cli("receipt", "verify", HOME + "/first-receipt", "--keys", HOME + it) for it in ("/first-keys", "/keys"))
    check(
        "P105",
        "the first log's receipt verifies under its own keys, and not once the new keys are added",
        own[0] == 0 and mixed[0] == 1 and "a restored log" in mixed[1],
        (own, mixed),
    )
    check(
        "P13 P112",
        "late retries, the log, and one import only",
        all(c.write(r) == a for r, a in acked[::5])
        and not (l := missing(c, acked))
        and c.write({"ids": [3]}, "GetAccounts")["accounts"][0]["balance"] == "11",
    )


def recover():
    c.kill(*ALL)
    for i in (0, 2, 4):
        shutil.rmtree(c.data[i])
        os.mkdir(c.data[i])
    r = ["recover", "--data", *c.data, "--replica", "0,1,2,3,4,5", "--gone", "0,1,2,3,4,5"]
    assert (x := c.cli(*r, "--confirm", re.search(r"--confirm (\w+)", c.cli(*r)[1])[1]))[0] == 0, x
    c.start(*ALL)
    c.cli("open", "--deadline", "30s")
    c.cli("status", "--wait", "40s")


def restore():
    time.sleep(3)
    c.kill(*ALL)
    [shutil.rmtree(d) for d in c.data]
    r = ["restore", *A, "--gone", "0,1,2,3,4,5", "--data", *c.data]
    assert (x := c.cli(*r, "--confirm", c.cli(*r)[1].split("TOKEN:")[1].split()[0]))[0] == 0, x
    c.start(*ALL)
    c.cli("open", "--deadline", "30s")
    c.cli("status", "--wait", "40s")


recover()
everything("after a recovery")
restore()
everything("after a restore of that")
pay_batches(c, 16, 10000, acked)
recover()
everything("after a second recovery")
restore()
everything("after a second restore")
c.kill(*ALL)
d = Cluster("d", geometry="tiny").found()
acked = pay_batches(d, 30, 10000)
stop = False


def w():
    while not stop:
        r = request([transfer() for _ in range(100)])
        a = d.write(r)
        "code" in a or acked.append((r, a))
        time.sleep(0.02)


t = threading.Thread(target=w, daemon=True)
t.start()
early = []
for i in [*ALL, *ALL]:
    d.kill(i, how=signal.SIGTERM)
    shutil.rmtree(d.data[i])
    d.start(i)
    code, text = d.cli("status", "--wait", "90s", "--json")
    # Each replica speaks for itself. What it lists under "peers" is their last gossip, which may be older.
    early += [l for l in text.splitlines() if code or int(json.loads(l)["status"].get("missingBlocks", 0))]
stop = True
t.join()
check(
    "P53",
    "all six disks replaced twice, paced by status --wait, with no archive",
    not early and not (l := missing(d, acked)) and d.cli("scrub")[0] == 0,
    early[:2],
)
finish()
