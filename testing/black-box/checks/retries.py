"""A retry from a client that has been idle for a whole ID window, while writes are refused."""

from harness import *

archive = ["--archive", f"file://{HOME}/A"]
c = Cluster(geometry="tiny", flags=archive, window="1s,1000").found()
[(early, answer)] = pay_batches(c, 1, 1)
pay_batches(c, 30, 10_000)
# On an idle ledger the horizon can take a minute to move.
has_moved = lambda: all(c.metric(i, "mendlog_id_window_horizon_position") > 100_000 for i in ALL)
until(lambda: pay_batches(c, 1, 1) and has_moved(), 120) or set_up_failed("the horizon does not move")
# A replica keeps such a client in memory until the end of an epoch.
pay_batches(c, 50, 10_000)


def check_retries(when, refusal):
    is_refused = lambda: c.call(c.primary(), "CreateTransfers", request([transfer()])).get("code") == refusal
    until(is_refused, 30) or set_up_failed(f"writes are not refused {when}")
    time.sleep(2)
    answers = [c.call(i, "CreateTransfers", early) for i in ALL]
    check("P13 P14", f"it gets its first answer {when}", answers == [answer] * 6, answers[0])


c.kill(*ALL, how=signal.SIGTERM)
c.start(*ALL, more=["--reserve", f"{(shutil.disk_usage(HOME).free >> 20) + 20_000}MiB"])
check_retries("while the disks are full", "resource_exhausted")
c.kill(*ALL)
for directory in c.data:
    shutil.rmtree(directory)
c.restore(*archive)
c.start(*ALL)
check_retries("while a restored ledger is closed", "unavailable")
finish()
