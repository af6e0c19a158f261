"""Abandoned searches of a healthy archive that is 20 ms away, with no other reads of old history beside them."""

from harness import *
from store import Store

store = Store()
c = Cluster(tls=True, geometry="tiny", flags=["--archive", store.url, "--keep", "0s"], window="1s,1000").found()
payment = request([transfer()])
first = c.write(payment, who="bank-1")
# bench only makes history, and is stopped before its own closing look-ups.
load = subprocess.Popen(
    [MENDLOG, *"bench --rate 100000 --batch 1000 --clients 2 --accounts 1000 --threads 1 --duration 1h".split()],
    env=c.environment(),
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
CHILDREN.append(load)
until(lambda: int(c.status(0).get("commitPosition", 0)) > 1_500_000, 90)
load.kill()
if not until(lambda: pay_batches(c, 1, 1) and all(c.metric(i, "mendlog_pruned_position") > 1_000_000 for i in ALL), 90):
    set_up_failed("history was not pruned")
store.delay = 0.02
retry = lambda i: c.call(i, "CreateTransfers", payment, who="bank-1")
check(
    "P13", "before the searches, every replica gives a late retry its first answer", all(retry(i) == first for i in ALL)
)

senders = [(i, "operator") for i in (0, 1, 2) for _ in range(8)]
senders += [(i, f"bank-{bank}") for i in (3, 4, 5) for bank in (2, 3, 4, 5) for _ in range(4)]
search = lambda: {"ids": [new_id() for _ in range(250)], "since": 1}
threads = [threading.Thread(target=c.call, args=(i, "GetTransfers", search(), who)) for i, who in senders]
for thread in threads:
    thread.start()
    time.sleep(0.05)
for thread in threads:
    thread.join()
time.sleep(5)
retries, statements, end = [], [], time.time() + 15
while time.time() < end:
    retries += [retry(i) for i in ALL]
    statements += [c.call(i, "GetStatement", {"account": 1, "beforePosition": 100}, who="bank-1") for i in ALL]
check(
    "P13", "so they do once the searchers have hung up", not (wrong := [it for it in retries if it != first]), wrong[:1]
)
check(
    "P89", "and they serve an old statement", not (wrong := [it for it in statements if "entries" not in it]), wrong[:1]
)
finish()
