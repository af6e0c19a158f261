"""The ways a call can fail. Only after `OutcomeUnknown` is there any doubt about what happened."""

from mendlog.v1 import ledger_pb2 as api

Write = api.CreateAccountsRequest | api.CreateTransfersRequest


class Error(Exception):
    """Any failure of a call."""


class Refused(Error):
    """The ledger considered it and said no. This is final, and the ID is used up."""

    def __init__(self, position: int, outcome: api.Outcome) -> None:
        super().__init__(f"refused at position {position}: {api.Outcome.Name(outcome)}")
        self.position = position
        self.outcome = outcome


class OutcomeUnknown(Error):
    """The write was sent and no answer came: it may have run, and may yet.

    Do not send it afresh under new IDs. Pass this to `Client.resolve` to find out.
    """

    def __init__(self, request: Write, cause: Error) -> None:
        super().__init__(f"the outcome is unknown: {cause}")
        self.request = request


class Unavailable(Error):
    """No answer came by the deadline. If it was a write, it was never sent, so nothing ran."""


class Invalid(Error):
    """The request is malformed. Nothing ran."""


class Denied(Error):
    """The caller may not do this. Nothing ran."""


class NotFound(Error):
    """A statement was asked for an account that does not exist."""
