"""PEM files as editors save them either work, or are refused with the file's name and the cause."""

import dataclasses
import unittest
from pathlib import Path

import mendlog
from cluster import Cluster


class PemFiles(unittest.TestCase):
    def test_a_saved_file_works_or_is_refused_with_its_cause(self) -> None:
        with Cluster(tls=True, replicas=1) as cluster:
            clean, saved = cluster.tls("bank-1"), cluster.home / "saved"
            for field in ("ca", "cert", "key"):
                text = Path(getattr(clean, field)).read_text()
                tls = dataclasses.replace(clean, **{field: saved})
                saved.write_bytes(text.replace("\n", " \r\n").encode("utf-8-sig"))
                with self.subTest(field), mendlog.Client(cluster.addresses, tls=tls) as client:
                    self.assertEqual(client.accounts([1]), [])
                for contents, cause in [
                    (text.encode("utf-16"), "UTF-16"),
                    (text.replace("\n", "\r").encode(), "LF or CRLF"),
                    (text.replace("\n", "\n  ").encode(), "indented"),
                    (text[:100].encode(), "cut short"),
                    (b"-----BEGIN ENCRYPTED PRIVATE KEY-----\n", "passphrase" if field == "key" else "no certificate"),
                ]:
                    saved.write_bytes(contents)
                    with self.subTest(field, cause=cause), self.assertRaisesRegex(mendlog.Invalid, f"saved: .*{cause}"):
                        mendlog.Client(cluster.addresses, tls=tls)
