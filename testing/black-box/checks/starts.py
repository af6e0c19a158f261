"""Unreadable superblocks, new addresses, the background scrubber, an idle cluster with a forked disk, and `recover`."""

from harness import *

c = Cluster(flags=["--scrub-period", "20s"], geometry="tiny").found()
acked = pay_batches(c, 5, 10_000)

c.kill(0, how=signal.SIGTERM)
place = locate(c, 0, 100)
c.start(0)
c.await_spare()
path = f"{c.data[0]}/{place['file']}"
entry = lambda: open(path, "rb").read()[place["offset"] :][: place["length"]]
intact = entry()
flip(path, place["offset"] + 5)
check(
    "P27", "damage to old history is mended within the scrub period, with no read", until(lambda: entry() == intact, 25)
)

# Permissions do not stop root, but a directory cannot be opened as a file.
c.kill(1, how=signal.SIGTERM)
superblock = f"{c.data[1]}/superblock"
os.rename(superblock, f"{HOME}/aside")
os.mkdir(superblock)
before = fingerprint(c.data[1])
check("P32", "verify exits with 2 on a file that it cannot open", c.cli("verify", "--data", c.data[1])[0] == 2)
c.start(1)
time.sleep(12)
is_waiting = 1 in c.live() and "code" in c.call(1, "GetAccounts", {"ids": [1]}) and fingerprint(c.data[1]) == before
check("P32", "a replica that cannot open its superblock waits, and changes nothing", is_waiting, c.log(1)[-400:])
c.kill(1, how=signal.SIGSTOP)
os.rmdir(superblock)
os.rename(f"{HOME}/aside", superblock)
c.kill(1, how=signal.SIGCONT)
check("P32", "it needs no restart once it can", c.await_spare() and 1 in c.live())

c.kill(*ALL)
c.host = new_host()
c.start(*ALL)
check("P55", "all six start on other addresses", pay_batches(c, 1, 10, acked) and not (gone := missing(c, acked)), gone)

# The copy has the later view and the longer log, and the real cluster is idle.
c.await_spare()
c.kill(*ALL, how=signal.SIGTERM)
staging = Cluster("staging", geometry="tiny")
for i in ALL:
    shutil.copytree(c.data[i], staging.data[i])
c.start(*range(5))
pay_batches(c, 1, 1, acked)
for _ in range(5):
    staging.start(*ALL)
    [(test_payment, _)] = pay_batches(staging, 1, 3)
    staging.await_spare()
    staging.kill(*ALL, how=signal.SIGTERM)
own, c.data[5] = c.data[5], staging.data[5]
logs = lambda: {name: digest for name, digest in fingerprint(staging.data[5]).items() if "/log-" in name}
before, answers = logs(), []
c.start(5)
until(lambda: answers.append(c.call(5, "GetAccounts", {"ids": [1]})) or 5 not in c.live(), 10)
check(
    "P44",
    "a forked disk answers nothing, and its log is kept",
    all("code" in it for it in answers) and logs() == before,
    answers[-1],
)
found = c.write({"ids": [test_payment["transfers"][0]["id"]]}, "GetTransfers")
check("P44 P141", "the copy's payment is not in the real ledger", "code" not in found and "entries" not in found, found)
check("P44", "the real payments are", not (gone := missing(c, acked)), gone)
c.kill(5)
c.data[5] = own
c.start(5)
c.await_spare()

pay_batches(c, 2, 100, acked)
c.await_spare()
c.kill(*ALL)
for i in (0, 1):
    shutil.rmtree(c.data[i])
    os.mkdir(c.data[i])
before = fingerprint(c.dir)
recover = ["recover", "--data", *c.data[:5], "--replica", "0,1,2,3,4"]
plan = lambda: re.search(r"--confirm (\w+)", c.cli(*recover)[1])[1]
plan()
check("P45", "recover changes nothing until it is confirmed", fingerprint(c.dir) == before)
code, text = c.cli(*recover, "--confirm", plan())
check("P45", "with three old disks, the replicas must be declared gone", code != 0 and "nothing shows that replicas {0, 1, 2, 3, 4, 5} of" in text, text)
recover += ["--gone", "0,1,2,3,4,5"]
for seconds in (0.005, 0.01, 0.02, 0.04):
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.cli(*recover, "--confirm", plan(), timeout=seconds)
code, text = c.cli(*recover, "--confirm", plan())
c.start(*range(5))
c.cli("open", "--deadline", "30s")
check(
    "P46",
    "recover is killed four times, run again, and keeps everything",
    code == 0 and pay_batches(c, 1, 1, acked) and not missing(c, acked),
    text,
)
before = fingerprint(c.data[5])
c.start(5)
check(
    "P46",
    "the replica that was left out stops, unchanged",
    until(lambda: 5 not in c.live(), 20) and fingerprint(c.data[5]) == before,
    c.log(5)[-400:],
)
c.kill(*c.live())

# Only a majority has the last payments, and one of those comes back with an old disk beside the rest.
for size in (3, 5):
    d = Cluster(f"of-{size}", n=size).found()
    holders, others = range(size // 2 + 1), range(size // 2 + 1, size)
    d.await_spare()
    d.kill(0, how=signal.SIGSTOP)
    shutil.copytree(d.data[0], f"{d.dir}/old")
    d.kill(0, how=signal.SIGCONT)
    d.await_spare()
    d.kill(*others)
    acked = pay_batches(d, 3, 10)
    d.kill(*holders)
    shutil.rmtree(d.data[0])
    os.rename(f"{d.dir}/old", d.data[0])
    d.start(0, *others)
    d.write(request([transfer()]), seconds=5)
    d.start(*holders[1:])
    d.await_spare()
    check("P138", f"one old disk among {size} loses nothing", not (gone := missing(d, acked)), gone)
    d.kill(*d.live())
finish()
