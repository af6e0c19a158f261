"""Payments that are sent again after the ID window, a late post, imports, receipts and a denial that a replica missed."""

from harness import *

stores = ["--archive", f"file://{HOME}/A", "--archive", f"file://{HOME}/B"]
c = Cluster(geometry="tiny", tls=True, flags=stores + ["--keep", "0s"], window="1s,1000").found()
balance = lambda: int(c.write({"ids": [3]}, "GetAccounts")["accounts"][0].get("balance", 0))
now = lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def save(name, text):
    with open(f"{HOME}/{name}", "w", newline="") as file:
        file.write(text)
    return file.name


def pay_all():
    """Each amount is a power of two, so a wrong balance shows which was paid twice."""
    pay = ("pay", "--from", 1, "--to", 3, "--amount")
    outcomes = c.write(request([undated, dict(dated, createdAt=time.time_ns())]), who="bank-1")["outcomes"]
    c.cli(*pay, 4, "--id", random_id, "--created-at", now(), who="bank-1")
    c.cli("import", save("a.csv", "from,to,amount,reference\n1,3,8,00007\n"), "--name", "a", "--new", who="bank-1")
    return outcomes


undated, dated, random_id = transfer(1, 3, 1), transfer(1, 3, 2, id=c.cli("new-id")[1].strip()), new_id()
pay_all()
for _ in range(26):
    pay_batches(c, 1, 10_000, createdAt=time.time_ns())
has_moved = lambda: all(c.metric(i, "mendlog_id_window_horizon_position") > 1000 for i in ALL)
until(lambda: pay_batches(c, 1, 1) and has_moved(), 120) or set_up_failed("nothing left the ID window")
c.kill(*ALL)
c.start(*ALL)
outcomes = pay_all()
is_refused = outcomes == ["OUTCOME_DUPLICATE_ID", "OUTCOME_TOO_OLD"]
check("P147 P149", "nothing is paid again after the window", is_refused and balance() == 15, (outcomes, balance()))
text = c.cli("import", f"{HOME}/a.csv", "--name", "a")[1]
check("P160", "nor if the operator runs the bank's file", balance() == 15, text)
code, text = c.cli("import", save("b.csv", "from,to,amount,reference\r\n1,3,8,7\r\n"), "--name", "a", who="bank-1")
check("P160", "nor if a spreadsheet has saved it", code == 2 and balance() == 15, text)
code, text = c.cli("import", save("c.csv", "from,to,amount,reference\n1,3,25,000\n"), "--name", "c", who="bank-1")
check("P161", "a comma that may belong to the amount is refused", code == 2 and balance() == 15, text)
code, text = c.cli("pay", "--from", 1, "--to", 3, "--config", save("pay.toml", "[pay]\namount = 25.00\n"))
check("P161", "so is 25.00 in a settings file", code == 2 and "25.00" in text and balance() == 15, text)

hold = transfer(1, 3, 16, kind="TRANSFER_KIND_HOLD", timeoutSeconds=3)
c.write(request([hold]))
c.kill(*ALL)
time.sleep(6)
c.start(*ALL)
answer = c.write(request([transfer(1, 3, 16, kind="TRANSFER_KIND_POST", holdId=hold["id"])]))
check("P150", "a post after an outage past the deadline fails", answer["outcomes"] == ["OUTCOME_HOLD_NOT_OPEN"], answer)

c.await_spare()
keys, codes = save("keys", c.cli("receipt", "keys")[1]), []
for item in (transfer(), transfer(credit=99), dict(hold, id=new_id())):
    receipt = c.write({"position": c.write(request([item]))["firstPosition"]}, "GetReceipt")["receipt"]
    codes.append(c.cli("receipt", "verify", save("receipt", receipt), "--keys", keys)[0])
check("P157", "a payment's receipt verifies, and not a refusal's or a hold's", not codes[0] and all(codes[1:]), codes)

c.kill(5)
c.cli("access", "deny", "bank-1")
c.start(5)
answers, calls = [], (("GetAccounts", {"ids": [1]}), ("CreateTransfers", request([transfer(1, 3, 32)])))
until(lambda: answers.extend(c.call(5, *call, who="bank-1") for call in calls), 5, 0)
is_denied = all("code" in it for it in answers) and balance() == 15
check("P158", "a replica that was down during a denial does not serve the bank", is_denied, balance())
c.cli("access", "allow", "bank-1")
check("P158", "the bank pays once it is allowed", "code" not in (answer := c.write(calls[1][1], who="bank-1")), answer)
finish()
