"""The Python client of mendlog. Start with `Client`."""

from mendlog._client import Client
from mendlog._controls import open_ledger, set_limit
from mendlog._errors import (
    Denied,
    Error,
    IdConflict,
    Invalid,
    NotFound,
    OutcomeUnknown,
    Refused,
    StaleCursor,
    TooOld,
    Unavailable,
)
from mendlog._idempotency import Receipt
from mendlog._route import Tls
from mendlog._transfers import hold, post, transfer, void
from mendlog.v1.ledger_pb2 import (
    Account,
    AccountState,
    BankLimits,
    Control,
    Entry,
    Limit,
    Outcome,
    Transfer,
    TransferKind,
)

__all__ = [
    "Account",
    "AccountState",
    "BankLimits",
    "Client",
    "Control",
    "Denied",
    "Entry",
    "Error",
    "IdConflict",
    "Invalid",
    "Limit",
    "NotFound",
    "Outcome",
    "OutcomeUnknown",
    "Receipt",
    "Refused",
    "StaleCursor",
    "Tls",
    "TooOld",
    "Transfer",
    "TransferKind",
    "Unavailable",
    "hold",
    "open_ledger",
    "post",
    "set_limit",
    "transfer",
    "void",
]
