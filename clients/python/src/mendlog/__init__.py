"""The Python client of mendlog. Start with `Client`."""

from mendlog._client import Client
from mendlog._errors import Denied, Error, IdConflict, Invalid, NotFound, OutcomeUnknown, Refused, Unavailable
from mendlog._idempotency import Receipt
from mendlog._route import Tls
from mendlog._transfers import hold, post, transfer, void
from mendlog.v1.ledger_pb2 import Account, AccountState, Entry, Outcome, Transfer, TransferKind

__all__ = [
    "Account",
    "AccountState",
    "Client",
    "Denied",
    "Entry",
    "Error",
    "IdConflict",
    "Invalid",
    "NotFound",
    "Outcome",
    "OutcomeUnknown",
    "Receipt",
    "Refused",
    "Tls",
    "Transfer",
    "TransferKind",
    "Unavailable",
    "hold",
    "post",
    "transfer",
    "void",
]
