"""The alerts in a real Prometheus, the console in a real browser, and the metrics against the reference.

It needs `prometheus` and `chromium-headless-shell`.
"""

import urllib.request

from harness import *

REPOSITORY = os.path.abspath(f"{__file__}/../../../..")
for program in ("prometheus", "chromium-headless-shell"):
    shutil.which(program) or set_up_failed(f"{program} is not installed")
c = Cluster(tls=True, flags=["--archive", f"file://{HOME}/A"])
for i in ALL:
    c.env[i] = {"MENDLOG_HTTP": f"{c.host}:{7600 + i}"}
c.found()
c.write(request([transfer(kind="TRANSFER_KIND_HOLD", timeoutSeconds=600) for _ in range(30)]), who="bank-1")
c.call(0, "Scrub", {}, "bank-1")


def fetch(port, path):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{c.host}:{port}{path}")
            .read()
            .decode()
        )
    except OSError:
        return ""


shutil.copy(f"{REPOSITORY}/deploy/alerts.yml", HOME)
with open(f"{HOME}/prometheus.yml", "w") as file:
    settings = open(f"{REPOSITORY}/deploy/prometheus.yml").read()
    file.write(re.sub(r"ledger-(\d):7600", lambda found: f"{c.host}:760{found[1]}", settings))
flags = [
    f"--config.file={HOME}/prometheus.yml",
    f"--storage.tsdb.path={HOME}/tsdb",
    f"--web.listen-address={c.host}:9090",
]
CHILDREN.append(subprocess.Popen(["prometheus", *flags], stderr=subprocess.DEVNULL))


def firing():
    alerts = json.loads(fetch(9090, "/api/v1/alerts"))["data"]["alerts"]
    return {alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"}


def verdict(i):
    browser = [
        "chromium-headless-shell",
        "--no-sandbox",
        "--no-proxy-server",
        "--virtual-time-budget=1500",
        "--dump-dom",
    ]
    page = subprocess.run([*browser, f"http://{c.host}:{7600 + i}/"], capture_output=True, text=True, timeout=60).stdout
    return re.search(r'id="verdict"[^>]*>([^<]*)', page)[1]


def check_alert(name, has_begun):
    """The limit runs from when the metrics change. The alerts are looked at ten times a second."""
    until(has_begun, 30, 0.05)
    began = time.time()
    has_fired = until(lambda: name in firing(), 40, 0.1)
    seconds = time.time() - began
    check("P122", f"{name} fires after {seconds:.1f} s", has_fired and seconds <= 20.2)


rows = re.findall(
    r"^\| `(mendlog_\w+)` \| (\w+) \|([^|]*)\|", open(f"{REPOSITORY}/docs/reference.md").read(), flags=re.M
)
documented = {name: (kind, {"cluster", "replica", *re.findall(r"`(\w+)`", labels)}) for name, kind, labels in rows}
# Some metrics appear only once there is something to report, such as a refusal or a disk that has grown.
until(lambda: "mendlog_disk_left_seconds" in fetch(7600, "/metrics") or not pay_batches(c, 1, 1), 120, 1)
position = int(c.status(c.primary())["commitPosition"])
time.sleep(6)
pages = "".join(fetch(7600 + i, "/metrics") for i in ALL)
families = re.findall(r"^# TYPE (\w+) (\w+)", pages, flags=re.M)
kinds = {name + "_total" * (kind == "counter"): kind for name, kind in families}
wrong = {name for name in kinds.keys() | documented.keys() if kinds.get(name) != documented.get(name, [None])[0]}
for name, labels in re.findall(r"^(\w+)\{(.*)\} ", pages, flags=re.M):
    name = name if name in kinds else re.sub(r"_(bucket|sum|count)$", "", name)
    if name in documented and set(re.findall(r'(\w+)="', labels)) - {"le"} != documented[name][1]:
        wrong.add(name)
check("P122", f"all {len(documented)} metrics have the reference's names, types and labels", not wrong, wrong)
expected = {
    "accounts": 3,
    "open_holds": 30,
    "commit_position": position,
    "replicas": 6,
    "replicas_in_touch": 6,
    "ready": 1,
}
found = [{name: c.metric(i, "mendlog_" + name + "{") for name in expected} for i in ALL]
check("P122", "six of them have the values that they must", found == [expected] * 6, found)

if not until(lambda: '"health":"up"' in fetch(9090, "/api/v1/targets"), 30) or firing():
    set_up_failed("Prometheus does not scrape the replicas, or an alert fires already")
if (said := verdict(0)) != "Healthy":
    set_up_failed(f"the console says {said!r} of a sound cluster, so it could not fail")
for name, how in (("frozen", signal.SIGSTOP), ("dead", signal.SIGKILL)):
    c.kill(5, how=how)
    # The console takes a replica to be in touch until it has been silent for 3 s.
    time.sleep(3.2)
    said = verdict(0)
    check("P122", f"the console misses a replica that is {name} for 3.2 s", "5 of 6 replicas in touch" in said, said)
    c.kill(5, how=signal.SIGCONT) if name == "frozen" else c.start(5)
    c.await_spare()
c.kill(3, 4, 5)
check_alert("MendlogWritesRefused", lambda: not any(c.metric(i, "mendlog_ready{") for i in c.live()))
said = verdict(0)
check("P122", "and says when there is no majority", said.startswith(("Writes are refused", "No primary")), said)
c.kill(0, 1, 2)
check_alert("MendlogUnreachable", lambda: True)
finish()
