"""Mutual TLS: the client's credentials, and a check that a replica and the client accept each other's certificates.

gRPC reports a refused certificate only as an unavailable server, and logs "Corruption detected" for every attempt. So
before gRPC connects to a replica, the client makes one handshake of its own, whose errors it can read. It cannot if
gRPC goes through a proxy.
"""

import os
import re
import socket
import ssl
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

import grpc
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from mendlog._errors import Invalid
from mendlog._threads import in_background

# The start of an HTTP/2 connection, with empty settings. A replica answers it with its own.
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


@dataclass(frozen=True)
class Tls:
    """PEM files: the cluster's CA, and the caller's certificate and key."""

    ca: str | os.PathLike[str]
    cert: str | os.PathLike[str]
    key: str | os.PathLike[str]


def _read(file: str | os.PathLike[str], label: str) -> bytes:
    """A PEM file's contents, without the byte order mark that gRPC cannot read.

    OpenSSL's errors name neither the file nor the cause, and it would prompt for a passphrase, so this checks first.
    """
    text = Path(file).read_bytes().decode("utf-8-sig", errors="replace")
    if "\0" in text:
        cause = "it is UTF-16, or in a binary form such as DER; save it as PEM, in UTF-8"
    elif label == "PRIVATE KEY" and re.search("BEGIN ENCRYPTED|Proc-Type: 4,ENCRYPTED", text):
        cause = "it is encrypted with a passphrase; make a copy without one, with `openssl pkey -in FILE -out COPY`"
    elif f"{label}-----" not in text:
        cause = f"it holds no {label.lower()} in PEM form"
    elif "-----END" not in text:
        cause = "it has no END line, so it may have been cut short"
    elif "\n-----END" not in text:
        cause = "its lines must end with LF or CRLF, and must not be indented"
    else:
        return text.encode()
    raise Invalid(f"cannot use {file}: {cause}")


class Credentials:
    """The contents of a `Tls`'s files, which are read once."""

    def __init__(self, tls: Tls) -> None:
        self._cert = tls.cert
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.set_alpn_protocols(["h2"])
        # Like gRPC, trust a subordinate CA without its root.
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        try:
            pems = [_read(tls.ca, "CERTIFICATE"), _read(tls.key, "PRIVATE KEY"), _read(tls.cert, "CERTIFICATE")]
            self._context.load_verify_locations(tls.ca)
            self._context.load_cert_chain(tls.cert, tls.key)
            public_key = x509.load_pem_x509_certificate(pems[2]).public_key()
        except (OSError, ValueError) as error:
            raise Invalid(f"cannot use {tls.ca}, {tls.cert} and {tls.key}: {error}") from None
        if isinstance(public_key, Ed25519PublicKey):
            raise Invalid(f"cannot use {tls.key}: gRPC for Python does not support Ed25519; use ECDSA or RSA")
        self.for_grpc = grpc.ssl_channel_credentials(*pems)

    def refusal(self, address: str, timeout: float) -> str | None:
        """Why one side refuses the other's certificate, if it does. Raises `TimeoutError` if the replica is silent."""
        if getproxies().keys() & {"grpc", "https", "http"} and not proxy_bypass(address):
            return None
        # A socket's timeout does not cover resolving the host's name, so another thread makes the handshake.
        handshake = in_background(lambda: self._handshake(address, timeout))
        if not wait([handshake], max(timeout, 0.001)).done:
            raise TimeoutError
        return handshake.result()

    def _handshake(self, address: str, timeout: float) -> str | None:
        try:
            target = urlsplit(f"//{address}")
            with (
                socket.create_connection((target.hostname, target.port or 443), max(timeout, 0.001)) as plain,
                self._context.wrap_socket(plain, server_hostname=target.hostname) as secure,
            ):
                theirs = x509.load_der_x509_certificate(secure.getpeercert(binary_form=True) or b"")
                if isinstance(theirs.public_key(), Ed25519PublicKey):
                    return "its certificate has an Ed25519 key, which gRPC for Python does not support"
                # With TLS 1.3, a client learns that its certificate was refused only when it reads. The write
                # fails if the replica has already closed the connection, but its alert can still be read.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    secure.sendall(HTTP2_PREFACE)
                secure.recv(1)
        except ssl.SSLCertVerificationError as error:
            return f"its certificate is not trusted: {error.verify_message}"
        except TimeoutError:
            raise
        except (OSError, ValueError) as error:
            reason = getattr(error, "reason", None) or ""
            if alert := reason.partition("ALERT_")[2].replace("_", " ").lower():
                return f"it refused the certificate {self._cert}: {alert}"
            if reason == "WRONG_VERSION_NUMBER":
                return "it does not use TLS"
            # Any other error is not about TLS, and is left for gRPC to meet and report.
        return None
