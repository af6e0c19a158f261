"""Disks that fill by the ledger's own growth."""

from harness import *

for size in (100, 117, 135):
    c = Cluster(f"c{size}", geometry="small", flags=["--reserve", "8MiB"])
    for i in ALL:
        os.mkdir(m := f"{c.dir}/d{i}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size + i}m", "none", m], check=True)
        MOUNTS.append(m)
        c.data[i] = m + "/data"
    c.found()
    acked = pay_batches(c, 1, 10)
    p = subprocess.Popen(
        [
            MENDLOG,
            "bench",
            "--addresses",
            c.addresses(),
            "--rate",
            "100000",
            "--batch",
            "500",
            "--clients",
            "8",
            "--accounts",
            "400000",
            "--threads",
            "1",
            "--duration",
            "100s",
        ],
        env=ENV,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    CHILDREN.append(p)
    until(lambda: "writes are refused: the disks" in c.status(5).get("trouble", ""), 60)
    time.sleep(3)

    def reads():
        return until(lambda: any("code" not in c.call(i, "GetAccounts", {"ids": [1]}) for i in c.live()), 20)

    out = [reads(), c.write(request([transfer()]), seconds=3).get("code")]
    k = c.primary()
    c.kill(k)
    time.sleep(2)
    out.append(reads())
    c.start(k)
    c.kill(*ALL)
    c.start(*ALL)
    time.sleep(3)
    out.append(reads())
    p.kill()
    check(
        "P51 P52",
        f"disks of {size} MiB: reads go on when full, after a failover, and after a restart",
        out == [True, "resource_exhausted", True, True],
        (out, c.cli("status")[1]),
    )
    print("    MiB free:", [shutil.disk_usage(d).free >> 20 for d in c.data])
    c.kill(*ALL)
    [subprocess.run(["umount", "-l", MOUNTS.pop()]) for _ in ALL]
finish()
