"""The disk that docs/performance.md gives for a transfer with no date, which `mendlog bench` cannot send.

`figures.py` measures dated ones. This needs 10 GB in TMPDIR.
"""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness import *

TRANSFERS, BATCH, ACCOUNTS = 40_000_000, 8000, range(1000, 1_001_000)
if shutil.disk_usage(HOME).free < 10e9:
    set_up_failed("it needs 10 GB")
c = Cluster(n=1).found()
accounts = ["--accounts", len(ACCOUNTS), "--first-account", ACCOUNTS[0], "--first-bank", 10]
code, text = c.cli("bench", *accounts, "--rate", 100, "--duration", "1s")
if code:
    set_up_failed(text)

# The accounts and amounts are drawn as `bench` draws them.
weights = list(itertools.accumulate(rank**-0.9 for rank in range(1, len(ACCOUNTS) + 1)))
shuffled = random.sample(ACCOUNTS, len(ACCOUNTS))


def template():
    """A full batch, with a place for each ID."""
    pairs = (random.choices(shuffled, cum_weights=weights, k=2) for _ in itertools.count())
    pairs = itertools.islice((it for it in pairs if it[0] != it[1]), BATCH)
    return json.dumps([transfer(*it, random.randint(1, 100_000), id="%s") for it in pairs])


def send(transfers):
    ids = tuple(str(uuid.uuid4()) for _ in range(BATCH))
    body = json.dumps(request([])).replace("[]", transfers % ids)
    for _ in range(100):
        with contextlib.closing(c.connect(0, timeout=60)) as connection:
            path = "/mendlog.v1.LedgerService/CreateTransfers"
            connection.request("POST", path, body, {"content-type": "application/json"})
            answer = connection.getresponse()
            text = answer.read()
        if answer.status == 200:
            # A refused transfer takes less room.
            if text.count(b"OUTCOME_ACCEPTED") != BATCH:
                set_up_failed(text[:900])
            return
        time.sleep(0.1)
    set_up_failed(text)


def files():
    return {it.name: it.stat().st_blocks * 512 for it in os.scandir(c.data[0])}


def size():
    """Leaves out the inputs of finished compactions, which have an allowance of their own."""
    before, sizes = None, files()
    while sizes != before:
        time.sleep(10)
        before, sizes = sizes, files()
    runs = [it.split("-") for it in sizes if it.startswith("run-")]
    inputs = {"-".join(a) for a in runs for b in runs if a != b and b[1] <= a[1] and a[2] <= b[2]}
    return sum(size for name, size in sizes.items() if name not in inputs and not name.startswith("recycled-"))


templates = [template() for _ in range(250)]
first_size = size()
with ThreadPoolExecutor(4) as pool:
    list(pool.map(send, itertools.islice(itertools.cycle(templates), TRANSFERS // BATCH)))
each = (size() - first_size) / TRANSFERS
check("P146", f"each transfer with no date takes {each:.1f} bytes of disk", each <= 85 + 1)
finish()
