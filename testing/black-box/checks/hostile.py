"""A bank's limits, and an honest bank's payments while others attack. It judges times, so it runs alone.

`make attacks` makes many more attacks, but was written with the code.
"""

import multiprocessing
import socket

from harness import *

SECONDS = 10
c = Cluster(tls=True).found()
pay_batches(c, 10, 10_000, debit=2, credit=3)
target = c.primary()
JSON = {"content-type": "application/json"}


def post(connection, method, body, headers=JSON):
    connection.request("POST", f"/mendlog.v1.LedgerService/{method}", body, headers)
    return json.loads(connection.getresponse().read())


def is_served(connection, body='{"ids": [2]}', headers=JSON):
    try:
        return "code" not in post(connection, "GetAccounts", body, headers)
    except (OSError, ValueError, http.client.HTTPException):
        return False


connections = [c.connect(0, "bank-2") for _ in range(80)]
opened = sum(map(is_served, connections))
time.sleep(1)
left = sum(map(is_served, connections))
check("P84", f"a bank keeps {left} of {opened} connections", (opened, left) == (80, 64))
connections = [c.connect(0, "bank-3") for _ in range(2)]
check("P84", "a message of over 4 MiB is refused", not is_served(connections[0], '{"ids": [3]}' + " " * (4 << 20)))
check("P84", "so are headers of over 8 KiB", not is_served(connections[1], headers=JSON | {"x-pad": "x" * 8192}))
feeds = [Feed(c, 1, "bank-1", afterPosition=100_000) for _ in range(40)]
following = sum("throughPosition" in feed.next() for feed in feeds)
check("P84", f"a bank gets {following} of 40 feeds", following == 32)
del connections, feeds


def handshakes(_):
    """Begins handshakes from another address, with no certificate."""
    context = ssl.create_default_context(cafile=f"{c.certs}/ca.pem")
    while True:
        with contextlib.suppress(OSError):
            link = socket.create_connection((c.host, 7400 + target), 1, ("127.0.0.2", 0))
            context.wrap_socket(link, server_hostname=c.host).close()


def unread_answers(bank):
    """Asks for large statements on all its connections, and reads none."""
    body, connections = json.dumps({"account": bank, "limit": 10_000}), []
    while True:
        with contextlib.suppress(OSError):
            connections = [*connections[-63:], c.connect(target, f"bank-{bank}")]
            connections[-1].request("POST", "/mendlog.v1.LedgerService/GetStatement", body, JSON)


def half_sent_requests(bank):
    """Sends all but the end of large requests."""
    connections = []
    while True:
        with contextlib.suppress(OSError):
            connections = [*connections[-63:], c.connect(target, f"bank-{bank}", timeout=0.5)]
            headers = JSON | {"content-length": str(4 << 20)}
            connections[-1].request("POST", "/mendlog.v1.LedgerService/CreateTransfers", b" " * 4_000_000, headers)


def holds(bank):
    """Places holds as fast as it can, which all fall due at the same moment, during the attack."""
    due, connection = time.time() + SECONDS * 0.7, c.connect(target, f"bank-{bank}")
    while True:
        held = json.dumps(
            transfer(bank, 1, id="%s", kind="TRANSFER_KIND_HOLD", timeoutSeconds=max(1, round(due - time.time())))
        )
        start = new_id()[:-5]
        items = ",".join(held % f"{start}{number:05}" for number in range(10_000))
        post(connection, "CreateTransfers", json.dumps(request(["ITEMS"])).replace('"ITEMS"', items))


def lateness(holds, after):
    """Returns how long after its timeout of a second the latest of these holds expired, by the log's times."""
    feed, placed, late = Feed(c, target, "bank-5", afterPosition=after), {}, []
    end = time.time() + 20
    while len(late) < holds and time.time() < end:
        for entry in feed.next().get("entries", ()):
            moved, at = entry["transfer"], int(entry["time"]) / 1e9
            if moved.get("kind") == "TRANSFER_KIND_HOLD":
                placed[moved["id"]] = at
            elif moved.get("holdId") in placed:
                late.append(at - placed[moved["holdId"]] - 1)
    return max(late) if len(late) == holds else float("inf")


c.write(
    request([{"id": i, "bank": 5, "currency": "GBP", "overdraftLimit": 10**15} for i in (5, 6)], "accounts"),
    "CreateAccounts",
)
honest = c.connect(target, "bank-5")
for rows, attack, banks in (
    ("P132", None, ()),
    ("P84 P132", handshakes, (2, 2, 3, 3)),
    ("P84 P132", unread_answers, (2, 3)),
    ("P84 P132", half_sent_requests, (2, 3)),
    ("P132", holds, (2, 2, 2, 2)),
):
    name, after = attack.__name__.replace("_", " ") if attack else "no attack", c.status(target)["commitPosition"]
    attackers = [
        multiprocessing.get_context("fork").Process(target=attack, args=(bank,), daemon=True) for bank in banks
    ]
    for attacker in attackers:
        attacker.start()
    # Each wait is timed from when the payment was due. Every tenth is a hold.
    waits, failed, began, count = [], 0, time.time(), SECONDS * 50
    for number in range(count):
        due = began + number / 50
        time.sleep(max(0, due - time.time()))
        hold = {} if number % 10 else {"kind": "TRANSFER_KIND_HOLD", "timeoutSeconds": 1}
        failed += "code" in post(honest, "CreateTransfers", json.dumps(request([transfer(5, 6, **hold)])))
        waits.append(time.time() - due)
    if not all(attacker.is_alive() for attacker in attackers):
        set_up_failed(f"an attacker stopped: {name}")
    for attacker in attackers:
        attacker.kill()
    p99, late = sorted(waits)[count * 99 // 100] * 1000, lateness(count // 10, after)
    check(
        rows,
        f"{name}: a p99 of {p99:.0f} ms, {failed} failed calls, {c.peak_mib()} MiB",
        p99 < 50 and not failed and c.peak_mib() < 1024,
    )
    if attack is holds:
        placed = int(c.metric(target, 'mendlog_bank_accepted_entries_total{cluster="c",replica="%d",bank="2"' % target))
        check("P75", f"beside {placed} holds, another bank's expire {late:.2f} s late", placed > 100_000 and late < 1)

c.cli("limits", "set", "--bank", 3, "--open-holds", 15_000)
hold = lambda: transfer(3, 1, kind="TRANSFER_KIND_HOLD", timeoutSeconds=600)
outcomes = [it for _ in range(2) for it in c.write(request([hold() for _ in range(10_000)]), who="bank-3")["outcomes"]]
check("P75", "a bank can open no more holds than its limit", outcomes.count("OUTCOME_ACCEPTED") == 15_000)
finish()
