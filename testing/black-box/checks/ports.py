"""The peer port, the port without TLS, a start without security, and certificates that are renewed."""

import socket

from harness import *

c = Cluster(tls=True)
for i in ALL:
    c.env[i] = {"MENDLOG_HTTP": f"{c.host}:{7600 + i}"}
c.found()
secret = transfer(amount=987_654_321, reference="SECRET-REFERENCE")
c.write(request([secret]), who="bank-1")


def fetch(i, path, method="GET", body=None):
    connection = http.client.HTTPConnection(c.host, 7600 + i, timeout=5)
    connection.request(method, path, body, {"content-type": "application/json"})
    answer = connection.getresponse()
    return answer.status, answer.read().decode(errors="replace")


time.sleep(6)
pages = {path: fetch(0, path) for path in ("/", "/metrics", "/console.json", "/livez", "/readyz")}
text = "".join(page for _, page in [*pages.values(), fetch(0, "/banks.json")])
is_hidden = not any(it in text for it in (secret["id"], "987654321", "SECRET-REFERENCE", 'bank="1"', '"bank":1'))
check("P86", "--http shows no transfer and no bank", is_hidden and all(status == 200 for status, _ in pages.values()))
calls = {"CreateTransfers": request([transfer()]), "GetAccounts": {"ids": [1]}}
statuses = [
    fetch(0, f"/mendlog.v1.LedgerService/{method}", "POST", json.dumps(body))[0] for method, body in calls.items()
]
check("P86", "--http takes no call", 200 not in statuses, statuses)


def is_let_in(who):
    """Reports whether the peer port completes a handshake with a holder, and then waits for it to speak."""
    context = ssl.create_default_context(cafile=f"{c.certs}/ca.pem")
    context.check_hostname = False
    if who:
        context.load_cert_chain(f"{c.certs}/{who}.pem", f"{c.certs}/{who}.key")
    try:
        with context.wrap_socket(socket.create_connection((c.host, 7500), timeout=1)) as link:
            return link.recv(1) != b""
    except TimeoutError:
        return True
    except OSError:
        return False


if not is_let_in("replica-1"):
    set_up_failed("a replica's own certificate is not let in, so a refusal would prove nothing")
check(
    "P82",
    "the peer port refuses a bank, the operator and a stranger",
    not any(map(is_let_in, ("bank-1", "operator", None))),
)
c.kill(5)
for suffix in ("pem", "key"):
    shutil.copy(f"{c.certs}/replica-5.{suffix}", f"{HOME}/own.{suffix}")
    shutil.copy(f"{c.certs}/replica-4.{suffix}", f"{c.certs}/replica-5.{suffix}")
c.start(5)
time.sleep(5)
check("P82", "a replica with another's certificate does not join", "code" in c.call(5, "GetAccounts", {"ids": [1]}))
c.kill(5)
for suffix in ("pem", "key"):
    shutil.copy(f"{HOME}/own.{suffix}", f"{c.certs}/replica-5.{suffix}")
c.start(5)
c.await_spare()


def served_certificate():
    connection = c.connect(0)
    connection.connect()
    return connection.sock.getpeercert()["serialNumber"]


before = served_certificate()
c.cli("certs", "--dir", c.certs, "--cluster", "c", "--issue", "replica-0", "--hosts", c.host)
check("P127", "a renewed certificate is served without a restart", until(lambda: served_certificate() != before, 5))
renewed = served_certificate()
open(f"{c.certs}/replica-0.pem", "w").write("not a certificate")
time.sleep(3)
check("P127", "files that are unusable leave the old ones in use", served_certificate() == renewed)

c.kill(3, 4, 5)
check(
    "P121",
    "with no majority, /readyz fails and /livez does not",
    until(lambda: fetch(1, "/readyz")[0] == 503, 10) and fetch(1, "/livez")[0] == 200,
)
c.start(3, 4, 5)
check("P121", "/readyz succeeds again", until(lambda: fetch(1, "/readyz")[0] == 200, 30))
c.kill(*ALL)

plain = Cluster("plain", n=1)
plain.format(0)
code, text = plain.cli(
    "start", *plain.identity(0), "--peers", plain.addresses(7500), "--listen", plain.addresses(), timeout=10
)
check("P76", "a replica with neither certificates nor --insecure does not start", code == 2, text)
finish()
