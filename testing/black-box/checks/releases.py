"""releases.py OLD: the directories, archive and receipts that an earlier binary wrote must open whole."""

import json
import os
import shutil
import signal
import sys
import time

import harness
from harness import ALL, Cluster, check, finish, new_id, request, set_up_failed, transfer, until

NEW, OLD = harness.MENDLOG, os.path.abspath(sys.argv[1])
harness.MENDLOG = OLD
c = Cluster(geometry="tiny", tls=True)
store, keys, receipt = f"{c.dir}/store", f"{c.dir}/keys", f"{c.dir}/receipt"
old_keys = f"{c.dir}/old-keys"
archive = ["--archive", f"file://{store}"]
c.flags = [*archive, "--keep", "0s", "--timeout", "2s"]
payment, posted, still_open = new_id(), new_id(), new_id()


def run(*arguments, who="operator"):
    code, text = c.cli(*arguments, who=who)
    return set_up_failed(f"{arguments} ended with {code}: {text[-900:]}") if code else text


def read(*arguments):
    return [json.loads(line) for line in run(*arguments, "--json", "--deadline", "60s").splitlines() if line[:1] == "{"]


def everything():
    return {
        "log": read("log", "--limit", end),
        "accounts": read("account", "show", 1, 2, 3),
        "statements": [{**read("statement", account, "--limit", 500)[0], "position": 0} for account in (1, 2, 3)],
        "holds": read("holds", "--bank", 1),
        "cycle": read("cycle", "show", 1),
        "banks": c.write({}, "GetPositions")["banks"],
        "look-ups": [read("lookup", it) for it in (payment, posted, still_open)],
        "retries": [c.write(it, who="bank-1") for it in requests],
        "receipt": json.loads(run("receipt", "verify", receipt, "--keys", old_keys, "--json")),
    }


def difference(old, new):
    """Says where the new answer lacks something of the old. It may have more fields."""
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        old, new = dict(enumerate(old)), dict(enumerate(new))
    if isinstance(old, dict) and isinstance(new, dict):
        return next((f"{key}: {it}" for key in old if (it := difference(old[key], new.get(key, "nothing")))), None)
    return None if old == new else f"{str(old)[:300]} has become {str(new)[:300]}"


def compare(stage, excuse):
    """`excuse` is the only reason, if any, for which the extended list of keys may refuse the old receipt."""
    change = difference(before, everything())
    check("P166", f"{stage}, all {end} entries and every answer are unchanged", not change, change)
    with open(keys, "a") as file:
        file.write(run("receipt", "keys"))
    code, text = c.cli("receipt", "checkpoint", "--keys", keys, "--trusted", receipt, who="bank-1")
    check("P166 P105", f"{stage}, the signed tree extends the old receipt's", not code, text)
    code, text = c.cli("receipt", "verify", receipt, "--keys", keys)
    claim = f"{stage}, the extended list verifies the old receipt" + (f', or says "{excuse}"' if excuse else "")
    check("P166", claim, not code or (excuse and excuse in text), text)


def raise_and_use(stage, excuse=None):
    compare(stage, excuse)
    if c.status(0)["level"] < c.status(0)["offeredLevel"]:
        run("level", "raise", c.status(0)["offeredLevel"])
        compare(f"{stage} and the raise", excuse)
    run("post", still_open, "--sender", 1, who="bank-2")
    codes = [c.cli("return", payment, "--amount", it, "--reason", "AM09", who="bank-2")[0] for it in (701, 700)]
    check("P166", f"{stage}, an old hold is posted, and an old return still counts", codes == [3, 0], codes)
    code, text = c.cli("scrub")
    check("P166", f"{stage}, all six are undamaged and equal", not code and harness.same_hash(c), text)
    c.kill(*ALL)


def go_back():
    """Puts back every file as the old release left it."""
    shutil.rmtree(c.dir)
    shutil.copytree(f"{c.dir}.old", c.dir)


os.mkdir(store)
c.found()
accounts = ["--from", 1, "--to", 2, "--amount", 900]
run("bank", "cap", 1, "--currency", "GBP", "--amount", 10**9)
run("pay", *accounts, "--reference", "Straße 9", "--id", payment, who="bank-1")
for hold, timeout in ((posted, "1day"), (still_open, "1day"), (new_id(), "1s")):
    run("hold", *accounts, "--timeout", timeout, "--id", hold, who="bank-1")
run("post", posted, "--amount", 400, who="bank-2")
run("return", payment, "--amount", 200, "--reason", "AM09", who="bank-2")
run("account", "freeze", 3, "--debits")
requests = [request([transfer(credit=2 + i % 3) for i in range(2000)]) for _ in range(40)]
for nth, it in enumerate(requests):
    c.write(it, who="bank-1")
    if nth == 5:
        run("cycle", "close", 1)
with open(keys, "w") as file:
    file.write(run("receipt", "keys"))
shutil.copy(keys, old_keys)
run("receipt", "get", payment, "--keys", keys, "-o", receipt, who="bank-1")
if not until(lambda: harness.pay_batches(c, 5) and all(c.metric(i, "mendlog_pruned_position") for i in ALL), 90):
    set_up_failed("nothing was pruned")
until(lambda: len(read("holds", "--bank", 1)) == 1, 30) or set_up_failed("the hold did not expire")
end = int(run("position-at", time.strftime("%F", time.gmtime(time.time() + 3 * 86400))))
until(lambda: f"has position {end}," in run("status"), 60) or set_up_failed("the archive lags")
old_level = c.status(0)["level"]
before = everything()
if len(before["log"]) != end or any("code" in it for it in before["retries"]):
    set_up_failed("the old release did not answer")
c.kill(0, 1, 2, how=signal.SIGTERM)
c.kill(3, 4, 5)
shutil.copytree(c.dir, f"{c.dir}.old")

harness.MENDLOG = NEW
for command in (*(["verify", "--data", c.data[i]] for i in (0, 5)), ["archive", "verify", *archive, "--replay"]):
    code, text = c.cli(*command)
    check("P166", f"{' '.join(command[:2])} passes the old files", not code, text)
if old_level >= 5:
    c.start(*ALL)
    run("status", "--wait", "90s")
    raise_and_use("after a cold start")
    go_back()
c.recover(*archive)
c.start(*ALL)
run("open", "--deadline", "90s")
run("status", "--wait", "90s")
raise_and_use("after a recovery", "a restored log")

salvage = ["--salvage", *c.data[::2]]
c.data = [f"{c.dir}/restored-{i}" for i in ALL]
for stage, sources in (("after a restore", []), ("after a salvage", salvage)):
    go_back()
    c.restore(*archive, *sources)
    c.start(*ALL)
    run("open", "--deadline", "90s")
    run("status", "--wait", "90s")
    raise_and_use(stage, "a restored log")
finish()
