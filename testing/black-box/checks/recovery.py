"""Each line of the plan of `recover`, compared with what was acknowledged and with what the recovery then does."""

from harness import *


def recover(c, replicas, *more):
    disks = ["--data", *(c.data[i] for i in replicas), "--replica", ",".join(map(str, replicas))]
    return c.cli("recover", *disks, "--json", *more)


def plan_of(c, replicas):
    text = recover(c, replicas)[1]
    plans = [json.loads(line) for line in text.splitlines() if line.startswith('{"') and '"kept"' in line]
    return plans[0] if plans else set_up_failed(text)


def listed(plan, kind):
    return [it for it in plan["given_up"] if it["kind"] == kind]


def unread(plan):
    return [int(it["source"].split()[1]) for it in listed(plan, "gone")]


def apply(c, replicas, plan):
    code, text = recover(c, replicas, "--confirm", plan["token"], "--gone", "0,1,2,3,4,5")
    if code:
        set_up_failed(text)


def wipe(c, *replicas):
    for i in replicas:
        shutil.rmtree(c.data[i])
        os.mkdir(c.data[i])


def last_position(acked):
    body, answer = acked[-1]
    return int(answer["firstPosition"]) + len(body["transfers"]) - 1


def bytes_of(c, i, position):
    place = locate(c, i, position)
    with open(f"{c.data[i]}/{place['file']}", "rb") as file:
        file.seek(place["offset"])
        return file.read(place["length"])


# Two replicas miss the last payments, and all four that have them are lost or left out.
c = Cluster("unproven", geometry="tiny").found()
early = pay_batches(c, 3, 10)
c.await_spare()
c.kill(4, 5, how=signal.SIGTERM)
late = pay_batches(c, 3, 10)
c.kill(0, 1, 2, 3)
wipe(c, 0, 1, 2)
plan = plan_of(c, [0, 1, 2, 3, 4, 5])
have_it = [it["name"] for it in plan["disks"] if it["last_position"] == last_position(late)]
is_whole = plan["kept"]["position"] == last_position(late) and have_it == ["replica 3"] and unread(plan) == [0, 1, 2]
check("P126", "KEPT names the last position, and the one disk that has it", is_whole and plan["holders"] == [3, 4, 5], plan)
plan = plan_of(c, [0, 1, 2, 4, 5])
check("P126", "NOT READ names that disk if it is not given", unread(plan) == [0, 1, 2, 3], plan)
is_short = plan["kept"]["position"] == last_position(early) and plan["old_disks_tolerated"] is None
check("P126", "KEPT is then shorter, and payments may be lost", is_short and plan["may_lose_entries"], plan)
code, text = recover(c, [0, 1, 2, 4, 5], "--confirm", plan["token"])
check("P126", "the old replicas must be declared gone", code != 0 and "nothing shows that replicas {0, 1, 2, 3, 4, 5} of" in text, text)
apply(c, [0, 1, 2, 4, 5], plan)
c.start(0, 1, 2, 4, 5)
check("P126", "the ledger is closed until it is opened", "Opened" in (text := c.cli("open", "--deadline", "30s")[1]), text)
pay_batches(c, 1, 1)
log = json.dumps(log_of(c)[1])
check("P126", "the log is as KEPT said", not missing(c, early) and late[0][0]["transfers"][0]["id"] not in log)

# A primary writes payments that nobody else gets. The others form a later view, and may commit others in their place.
for later in (0, 2):
    c.kill(*c.live())
    # With the usual timeout, the primary may resign before a busy machine has sent it the payments.
    c = Cluster(f"dropped-{later}", geometry="tiny", flags=["--timeout", "1s"]).found()
    acked = pay_batches(c, 3, 10)
    c.await_spare()
    primary, alone = c.primary(), request([transfer() for _ in range(5)])
    others = [i for i in ALL if i != primary]
    connection = c.connect(primary)
    connection.connect()
    c.kill(*others, how=signal.SIGSTOP)
    for i in others:
        os.waitpid(c.process[i].pid, os.WUNTRACED)
    connection.request(
        "POST", "/mendlog.v1.LedgerService/CreateTransfers", json.dumps(alone), {"content-type": "application/json"}
    )
    time.sleep(1)
    c.kill(*ALL)
    first = last_position(acked) + 1
    if any(c.cli("inspect", "--data", c.data[i], "--position", first)[0] == 0 for i in others):
        set_up_failed("another replica got the payments before it stopped")
    doomed = bytes_of(c, primary, first)
    c.start(*others)
    c.primary()
    time.sleep(1)
    pay_batches(c, later, 10, acked)
    c.kill(*others)
    plan = plan_of(c, ALL)
    dropped = [(it["source"], it["first_position"], it["last_position"]) for it in plan["given_up"]]
    check(
        "P126",
        f"GIVEN UP names that disk and those positions, after {later} more requests",
        dropped == [(f"replica {primary}", first, first + 4)],
        dropped,
    )
    apply(c, ALL, plan)
    backup = f"{c.data[primary]}/recovery-{plan['incarnation']:x}"
    check("P126", "the dropped bytes are saved", doomed in open(backup, "rb").read())
    c.start(*ALL)
    c.cli("open", "--deadline", "30s")
    c.await_spare()
    log = json.dumps(log_of(c)[1])
    check("P126", "they are gone", alone["transfers"][0]["id"] not in log)
    check("P126", "and nothing else is", not (gone := missing(c, acked)), gone)

# One committed entry is damaged on five disks, and then on the sixth.
pay_batches(c, 3, 10, acked)
c.await_spare()
c.kill(*ALL)
places = [locate(c, i, last_position(acked) - 15) for i in ALL]
damage = lambda i: flip(f"{c.data[i]}/{places[i]['file']}", places[i]["offset"] + 5)
for i in range(5):
    damage(i)
check("P126", "nothing is MISSING while one copy is intact", not listed(plan := plan_of(c, ALL), "hole"), plan)
damage(5)
plan = plan_of(c, ALL)
is_listed = len(listed(plan, "hole")) == 1 and any("kept log: log block " in it for it in plan["warnings"])
check(
    "P126",
    "one block is MISSING once none is, and it stays in the log",
    is_listed and plan["kept"]["position"] == last_position(acked),
    plan,
)
damage(5)
apply(c, ALL, plan := plan_of(c, ALL))
c.start(*ALL)
# The plan lists again the blocks that the first recovery set aside.
code, text = c.cli("open", "--deadline", "30s")
check("P126", "a plan with anything under GIVEN UP leaves the ledger closed", listed(plan, "branch") and "Opened" in text, text)
check("P126", "it is served once its bytes are put back", c.await_spare() and not missing(c, acked))

# A copy of the cluster goes on further than the real one.
c.kill(*ALL, how=signal.SIGTERM)
copy = Cluster("copy", geometry="tiny")
for i in ALL:
    shutil.copytree(c.data[i], copy.data[i])
for cluster, batches in ((c, 2), (copy, 20)):
    cluster.start(*ALL)
    pay_batches(cluster, batches, 100)
    cluster.await_spare()
    cluster.kill(*ALL, how=signal.SIGTERM)
c.data[5] = copy.data[5]


def check_refusal(name, reason):
    code, text = recover(c, ALL)
    check("P126", name, code != 0 and '"token"' not in text and reason in text, text)


check_refusal("a forked disk is refused", "different logs")
for note in glob.glob(f"{c.data[5]}/environment-*"):
    os.remove(note)
check_refusal("and so it is with no note of its addresses", "different logs")
finish()
