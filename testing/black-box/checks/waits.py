"""Starts of the whole cluster that must wait, and the operator's step that ends each wait. It needs libfaketime."""

from harness import *

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or set_up_failed("it needs libfaketime")
A, B = f"{HOME}/A", f"{HOME}/B"
c = Cluster(geometry="tiny", tls=True, flags=["--archive", f"file://{A}", "--archive", f"file://{B}"]).found()
acked = pay_batches(c, 3, 10)
c.await_spare()


def restart(between=lambda: None):
    time.sleep(3)
    c.kill(*ALL)
    between()
    c.start(*ALL)


def hide_store():
    shutil.rmtree(f"{B}.hidden", ignore_errors=True)
    os.rename(B, f"{B}.hidden")
    os.mkdir(B)


def check_wait(rows, what, command):
    """Checks that the cluster serves nothing, even after a restart, until the command that its status names is run."""
    for when in ("", ", after another restart too"):
        if when:
            restart()
        wait = c.await_wait()
        calls = (("GetAccounts", {"ids": [1]}), ("CreateTransfers", request([transfer()])))
        codes = {c.call(i, *call).get("code") for i in ALL for call in calls}
        is_waiting = codes == {"unavailable"} and command in wait.get("command", "") and wait.get("doubt")
        check(rows + " P154", f"{what}: the start waits and says why{when}", is_waiting, (codes, wait))
    check("P80", "a bank cannot end the wait", c.end_wait(who="bank-1")[0] != 0 and c.await_wait())
    code, text = c.end_wait()
    check(rows + " P154", f"{command} ends the wait", code == 0 and "code" not in c.write(request([transfer()])), text)
    check(rows, "and what the disks held is kept", not (gone := missing(c, acked)), gone)


restart(hide_store)
check_wait("P152", "an empty store", "anchor drop")
c.await_spare()

c.kill(*ALL)
salvage, c.data = c.data[:4], [f"{directory}.new" for directory in c.data]
restore = ["restore", *c.flags[:2], "--salvage", *salvage, "--gone", "0,1,2,3,4,5", "--data", *c.data]
hide_store()
plan = lambda: re.search(r"TOKEN: (\w+)", c.cli(*restore)[1])[1]
code, text = c.cli(*restore, "--yes")
check("P118", "--yes does not give up a store", code != 0 and "--confirm" in text, text)
code, text = c.cli(*restore, "--confirm", plan())
check("P163", "a restore refuses to leave out a recorded store", code != 0 and "--gone" in text and B in text, text)
os.replace(f"{B}.hidden", B)
c.cli(*restore, "--confirm", token := plan())
c.start(*ALL)
c.write({"ids": [1]}, "GetAccounts")
check("P163", "the log has the plan's token", token in (text := c.cli("log", "--json")[1]), text[-600:])
hide_store()
os.rmdir(B)
open(B, "w").close()
code, text = c.cli("open", "--deadline", "20s")
check("P164", "the ledger stays closed while a store does not answer", code != 0 and B in text, text)
os.remove(B)
os.rename(f"{B}.hidden", B)
check("P164", "and opens once it does", until(lambda: c.cli("open")[0] == 0, 40) and c.await_spare())

time.sleep(3)
c.kill(*ALL)
for directory in c.data:
    shutil.copytree(directory, f"{directory}.old")
c.start(*ALL)
pay_batches(c, 3, 10)
c.data = [f"{directory}.old" for directory in c.data]
# The machines go back too, so that only the stores know better.
restart(lambda: [os.remove(it) for it in glob.glob(f"{c.certs}/*watermark*")])
wait = c.await_wait()
codes = {c.call(i, "GetAccounts", {"ids": [1]}).get("code") for i in ALL}
is_halted = codes == {"unavailable"} and "recover --branch" in wait.get("command", "")
check("P153 P154", "six old disks: the start waits and says why", is_halted, (codes, wait))
c.kill(*ALL)
recover = [*wait["command"].split()[1:], "--data", *c.data, "--gone", "0,1,2,3,4,5"]
check("P153", "the plan lists what it gives up", "GIVEN UP" in (text := c.cli(*recover)[1]), text)
code, text = c.cli(*recover, "--confirm", re.search(r"TOKEN: (\w+)", text)[1])
c.start(*ALL)
is_open = code == 0 and c.cli("open", "--deadline", "40s")[0] == 0
check("P153 P154", "that plan ends the wait", is_open and "code" not in c.write(request([transfer()])), text)
check("P153", "and what the disks held is kept", not (gone := missing(c, acked)), gone)
c.kill(*ALL)

other = Cluster("other", geometry="tiny").found()
other.kill(*ALL)
c.data, c.flags = other.data, []
c.start(*ALL)
answers = []
until(lambda: answers.extend(c.call(i, "GetAccounts", {"ids": [1]}) for i in ALL) or not c.live(), 10)
check("P155", "with TLS, another ledger's six disks do not serve", all("code" in it for it in answers) and not c.live())
c.kill(*c.live())

c = Cluster("bare", geometry="tiny", tls=True).found()
acked = pay_batches(c, 3, 10)
c.kill(0)
c.env[0] = {"MENDLOG_ALLOW_NO_ARCHIVE": "false"}
c.start(0)
is_refused = until(lambda: 0 not in c.live(), 10) and "--allow-no-archive" in c.log(0)[-1000:]
check("P155", "with TLS, a start needs an archive or the flag", is_refused, c.log(0)[-400:])
fast = {"LD_PRELOAD": FAKETIME[0], "FAKETIME": "+3d", "DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
c.env = dict.fromkeys(ALL, fast)
restart()
check_wait("P156", "clocks that are three days fast", "accept-time")
finish()
