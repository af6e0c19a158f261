"""Followers that read far more slowly than the log grows, for longer than any of the replica's timeouts."""

from harness import *

SECONDS = 100
flags = ["--archive", f"file://{HOME}/A", "--keep", "0s"]
c = Cluster(tls=True, geometry="tiny", flags=flags, window="1s,1000").found()
pay_batches(c, 10, 10_000)
slow_until, last_id, failures = time.time() + SECONDS, new_id(), {}


def follow(name, feed, kib_per_second):
    """Reads slowly for a time, and then the rest at once."""
    pace = lambda: time.time() < slow_until and time.sleep(1 / kib_per_second)
    entries, failures[name] = [], "it did not reach the end"
    try:
        while not entries or entries[-1][1] != last_id:
            message = feed.next(pace)
            if "throughPosition" not in message:
                raise EOFError(message)
            entries += [(int(it["position"]), it.get("transfer", {}).get("id")) for it in message.get("entries", ())]
        payments = [position for position, id in entries if id]
        is_whole = payments == sorted(set(payments)) and len(payments) == 100_000 + SECONDS * 1000 + 1
        failures[name] = None if is_whole else "it missed or repeated entries"
    except (OSError, EOFError, http.client.HTTPException) as error:
        failures[name] = f"cut off after {len(entries)} entries: {error!r}"


followers = []
for i, (who, rate) in enumerate([("bank-1", 100), ("bank-2", 10), ("operator", 10)]):
    name = f"{who}, at {rate} KiB a second,"
    followers.append(threading.Thread(target=follow, args=(name, Feed(c, i, who, afterPosition=3), rate), daemon=True))
    followers[-1].start()
# While nothing reads its output, the command reads its connection and not its stream.
command = [MENDLOG, "log", "--follow", "--json", "--after", "3", "--addresses", f"{c.host}:7405"]
paused = subprocess.Popen(command, env=c.environment("bank-1"), stdout=subprocess.PIPE, text=True)
CHILDREN.append(paused)
pay_batches(c, SECONDS, 1000, pause=1)
c.write(request([transfer(id=last_id)]))
for follower in followers:
    follower.join(60)
for name, failure in failures.items():
    check("P129", f"{name} is not cut off in {SECONDS} s, and gets every entry", not failure, failure)
watchdog = threading.Timer(60, paused.kill)
watchdog.start()
has_ended = any(last_id in line for line in paused.stdout)
watchdog.cancel()
cut_offs = c.metric(5, "mendlog_feed_cut_offs_total") + c.metric(5, "mendlog_refusals_total")
check("P129", f"nor is `mendlog log`, paused for {SECONDS} s", has_ended and not cut_offs, c.log(5)[-400:])
finish()
