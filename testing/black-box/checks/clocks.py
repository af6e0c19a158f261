"""Two slow clocks among four replicas, and three clocks that jump for a few seconds. It needs libfaketime."""

from harness import *

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or set_up_failed("it needs libfaketime")
HOUR, DAY = 3600, 86400


def set_clock(c, i, seconds):
    with open(f"{c.dir}/clock", "w") as file:
        file.write("%+d\n" % seconds)
    os.rename(f"{c.dir}/clock", f"{c.dir}/clock-{i}")
    c.env[i] = dict(
        LD_PRELOAD=FAKETIME[0],
        FAKETIME_TIMESTAMP_FILE=f"{c.dir}/clock-{i}",
        FAKETIME_CACHE_DURATION="1",
        DONT_FAKE_MONOTONIC="1",
        FAKETIME_DISABLE_SHM="1",
    )


def hold(c, seconds):
    return c.write(request([transfer(kind="TRANSFER_KIND_HOLD", timeoutSeconds=seconds)]), seconds=10)


def is_open(c, placed):
    return c.write({"positions": [placed["firstPosition"]]}, "GetHolds")["holds"][0]["state"] == "HOLD_STATE_OPEN"


# The cluster last ran three hours ago, when all six clocks were right.
c = Cluster("slow")
for i in ALL:
    set_clock(c, i, -3 * HOUR)
placed = hold(c.found(), 90 * 60)
c.kill(*ALL)
for i in ALL:
    set_clock(c, i, -2 * HOUR if i < 2 else 0)
c.start(0, 1, 2, 3)
check(
    "P47",
    "four replicas with two slow clocks take a payment with no date",
    "code" not in (answer := c.write(request([transfer()]))),
    answer,
)
code, text = c.cli("pay", "--from", 1, "--to", 2, "--amount", 1)
check("P59", "and one with a date", code == 0, text)
# No monotonic clock saw those hours. The replicas would see just the same if one hour had passed and replicas 2 and 3
# were fast, when the hold must stay open. No rule can keep both promises, and a hold must rather be late than early.
has_expired = until(lambda: not is_open(c, placed), 10)
check("P57", "a hold that only two of four clocks call overdue stays open", not has_expired)
check("P58", "and the status says why", "a hold may be overdue" in (text := c.cli("status")[1]), text)
c.start(4)
check("P58", "and it expires once a fifth replica has started", until(lambda: not is_open(c, placed), 30))
c.kill(*c.live())

# Here the time really passes. The slow clocks are not behind the log, and reach the deadline only after the check.
c = Cluster("outage")
for i in ALL:
    set_clock(c, i, 0)
placed = hold(c.found(), 45)
time.sleep(1)
c.kill(*ALL)
time.sleep(50)
for i in (0, 1):
    set_clock(c, i, -48)
c.start(0, 1, 2, 3)
answer = c.write(request([transfer()]), seconds=20)
check(
    "P58",
    "an overdue hold expires while four replicas with two slow clocks take writes",
    "code" not in answer and until(lambda: not is_open(c, placed), 10),
    answer,
)
c.kill(*c.live())

c = Cluster("jump")
for i in ALL:
    set_clock(c, i, 0)
payment = c.found().write(request([transfer()]))
for i in (0, 1, 2):
    set_clock(c, i, 40 * DAY)
time.sleep(4)
c.write(request([transfer()]), seconds=5)
for i in ALL:
    set_clock(c, i, 0)
time.sleep(5)
placed = hold(c, 2)
check(
    "P58",
    "once three clocks that jumped are right again, a new hold expires",
    "code" not in placed and until(lambda: not is_open(c, placed), 30),
    placed,
)
code, text = c.cli("return", "--position", payment["firstPosition"])
check("P60", "and a payment from just before the jump can be returned", code == 0, text)
finish()
