"""All six disks are lost under load, and the ledger is restored from the archive alone. `blackbox restored` judges it."""

from harness import *

BLACKBOX = os.environ.get("BLACKBOX", os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "blackbox"))
archive = ["--archive", f"file://{HOME}/A"]
c = Cluster(geometry="tiny", flags=archive + ["--keep", "0s"], window="10s,1000", tls=True).found()
record = ["--addresses", c.addresses(), "--record", f"{HOME}/record"]
load = ["--duration", "30s", "--rate", "3000", "--settle=false", "--abandon=false", "--bank-certs", c.certs]
recorder = subprocess.Popen([BLACKBOX, "record", *record, *load], env=c.environment())
CHILDREN.append(recorder)
time.sleep(12)
primary = c.primary()
c.kill(primary)
time.sleep(1)
c.start(primary)
time.sleep(12)
print("lag before:", [c.status(i)["archive"].get("lagMilliseconds") for i in ALL], flush=True)
c.kill(*ALL)
recorder.wait()
for directory in c.data:
    shutil.rmtree(directory)
c.restore(*archive)
c.start(*ALL)
time.sleep(5)
verdict = subprocess.run(
    [BLACKBOX, "restored", *record, "--may-lose", "2s"], env=c.environment(), stdout=subprocess.PIPE, text=True
)
print(verdict.stdout.replace("held ", "ok   ").replace("BROKEN", "failed"))
if verdict.returncode > 1:
    set_up_failed("the restore could not be judged")
check(
    "P97 P99 P100",
    "the restored ledger is a prefix that lacks under 2 s, and is closed",
    "held    restored" in verdict.stdout,
)
check("P105", "its signed tree extends exactly the old ones that lost nothing", "held    receipts" in verdict.stdout)
finish()
