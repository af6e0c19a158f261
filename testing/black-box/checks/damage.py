"""Whole disks damaged, every derived file lost on all six, files deleted under a running replica, three left."""

from harness import *

random.seed(5)
arch = sys.argv[1] == "archive"
c = Cluster(
    geometry="tiny", flags=["--archive", "file://" + HOME + "/A", "--keep", "0s"] if arch else [], window="1s,1000"
).found()
acked = pay_batches(c, 24, 10000)
time.sleep(6)
pay_batches(c, 1, 10, acked)


def files(i):
    return sorted(glob.glob(c.data[i] + "/*"))


def wreck(p, how):
    try:
        n = os.path.getsize(p)
        if how == "delete":
            return os.remove(p)
        if how == "cut":
            return os.truncate(p, 0)
        with open(p, "r+b") as f:
            f.write(random.randbytes(n) if how == "random" else bytes(n))
            f.flush()
            os.fsync(f.fileno())
    except FileNotFoundError:
        pass


def sound(name, who):
    t = time.time()
    a = c.write(r := request([transfer()]), seconds=60)
    if "code" not in a:
        acked.append((r, a))
    try:
        s = until(lambda: c.cli("scrub", timeout=60)[0] == 0, 40, 1)
    except subprocess.TimeoutExpired:
        s = False
    w = c.cli("status", "--wait", "30s")
    up = len(c.live()) == 6
    h = same_hash(c, 10)
    c.kill(*[i for i in who if i in c.live()], how=signal.SIGTERM)
    v = [c.cli("verify", "--data", c.data[i]) for i in who]
    c.start(*[i for i in ALL if i not in c.live()])
    c.cli("status", "--wait", "30s")
    rt = all(c.write(r) == x for r, x in acked[::8])
    check(
        "P24 P25 P34",
        f"{name} ({time.time() - t:.0f} s)",
        "code" not in a and s and w[0] == 0 and up and h and rt and not any(x[0] for x in v),
        (a.get("code"), s, w[0], up, h, rt, [x[1][-400:] for x in v if x[0]], w[0] and w[1][-1200:]),
    )


for how in ("random", "zero", "cut", "delete"):
    i = c.primary()
    [wreck(p, how) for p in files(i)]
    sound(f"every file of the running primary: {how}", [i])
for how in ("random", "cut"):
    c.kill(2, 3)
    [wreck(p, how) for i in (2, 3) for p in files(i)]
    c.start(2, 3)
    sound(f"every file of two stopped replicas: {how}", [2, 3])
derived = lambda i: [p for p in files(i) if not os.path.basename(p).startswith(("log-", "superblock"))]
[wreck(p, "random") for i in ALL for p in derived(i)]
sound("every derived file on all six, running", list(ALL))
c.kill(*ALL)
[wreck(p, "delete") for i in ALL for p in derived(i)]
c.start(*ALL)
sound("every derived file on all six, stopped", list(ALL))
[wreck(p, "random") for i in ALL for p in files(i) if "superblock" in p]
sound("every superblock on all six, running", list(ALL))
stop = False


def rec():
    while not stop:
        [wreck(p, "delete") for p in glob.glob(c.dir + "/?/recycled-*")]
        time.sleep(0.001)


t = threading.Thread(target=rec)
t.start()
pay_batches(c, 10, 10000, acked)
stop = True
t.join()
sound("recycled files deleted under load", list(ALL))
c.kill(1, 3, 5)
shutil.rmtree(c.data[3])
time.sleep(15)
c.start(3)
check("P48", "three left, and one replaced", "code" not in (a := c.write(request([transfer()]), seconds=40)), a)
c.start(1, 5)
check("P1", "nothing lost", not (l := missing(c, acked)), l)
finish()
