"""A subordinate CA, a proxy, and a key that gRPC cannot use."""

import dataclasses
import os
import socket
import subprocess
import unittest
from unittest import mock

import mendlog
from cluster import HOST, Cluster

ANY_ARCHIVE = {**os.environ, "MENDLOG_ALLOW_NO_ARCHIVE": "true"}


def openssl(line: str) -> None:
    subprocess.run(["openssl", *line.split()], check=True, capture_output=True)


class CorporateTls(unittest.TestCase):
    def test_a_subordinate_ca_works_and_an_ed25519_key_is_refused_by_name(self) -> None:
        with Cluster(tls=True, replicas=1) as cluster:
            tls, home = cluster.tls("bank-1"), cluster.home
            openssl(f"req -x509 -newkey ed25519 -nodes -subj /CN=root -keyout {home}/root.key -out {home}/root.pem")
            openssl(f"x509 -in {tls.ca} -CA {home}/root.pem -CAkey {home}/root.key -out {home}/subordinate.pem")

            subordinate = dataclasses.replace(tls, ca=home / "subordinate.pem")
            with mendlog.Client(cluster.addresses, tls=subordinate) as client:
                self.assertEqual(client.accounts([1]), [])
            with self.assertRaisesRegex(mendlog.Invalid, "Ed25519"):
                mendlog.Client(cluster.addresses, tls=mendlog.Tls(tls.ca, home / "root.pem", home / "root.key"))

    def test_a_replicas_ed25519_key_is_named_as_the_cause(self) -> None:
        with Cluster(tls=True, replicas=1) as cluster:
            tls, own = cluster.tls("bank-1"), cluster.tls("replica-0")
            cluster.processes[0].terminate()
            cluster.processes[0].wait()
            names = f"subjectAltName=IP:{HOST},URI:urn:mendlog:test:replica-0"
            subject = f"-subj /CN=replica-0 -addext {names} -addext basicConstraints=CA:FALSE"
            issuer = f"-CA {tls.ca} -CAkey {cluster.home}/certs/ca.key"
            openssl(f"req -newkey ed25519 -nodes {subject} {issuer} -keyout {own.key} -out {own.cert}")
            command = cluster.processes[0].args
            cluster.processes[0] = subprocess.Popen(command, stderr=subprocess.DEVNULL, env=ANY_ARCHIVE)

            client = mendlog.Client(cluster.addresses, tls=tls)
            with client, self.assertRaisesRegex(mendlog.Denied, "Ed25519"):
                client.accounts([1])

    def test_with_a_proxy_the_replica_is_never_dialed_directly(self) -> None:
        with (
            Cluster(tls=True, replicas=1) as cluster,
            socket.create_server(("127.0.0.1", 0)) as proxy,
            socket.create_server(("127.0.0.1", 0)) as firewall,
            mock.patch.dict(os.environ, {"https_proxy": f"http://127.0.0.1:{proxy.getsockname()[1]}"}, clear=True),
        ):
            address = f"127.0.0.1:{firewall.getsockname()[1]}"
            client = mendlog.Client([address], tls=cluster.tls("bank-1"), deadline=2)
            with client, self.assertRaises(mendlog.Unavailable):
                client.accounts([1])
            proxy.settimeout(30)
            with proxy.accept()[0] as tunnel:
                self.assertIn(f"CONNECT {address} ".encode(), tunnel.recv(4096))
