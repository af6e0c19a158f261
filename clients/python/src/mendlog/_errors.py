"""The ways a call can fail. Only after `OutcomeUnknown` is there any doubt about what the call did.

`Unavailable`, `Invalid` and `Denied` say nothing of an earlier call with the same transfer ID. Only after
`Refused` is it safe to send a payment again under a new ID. After any answer to a post, its hold must be closed first.
"""

from typing import Literal

from mendlog.v1 import ledger_pb2 as api

Write = (
    api.CreateAccountsRequest
    | api.CreateTransfersRequest
    | api.ApplyControlsRequest
    | api.ProposeRequest
    | api.ApproveRequest
)
NotOpen = Literal["posted", "voided", "expired", "never_placed"]


class Error(Exception):
    """Any failure of a call."""

    def __reduce__(self) -> tuple[object, ...]:
        # By default, unpickling passes the message to `__init__`, which in some subclasses takes other arguments.
        # A process pool hangs if a worker's exception cannot be unpickled.
        return _unpickle, (type(self), self.args), self.__dict__


def _unpickle(kind: type[Error], args: tuple[object, ...]) -> Error:
    return kind.__new__(kind, *args)


class Refused(Error):
    """The ledger refused the transfer, now or when it was first sent. No money has moved under its ID.

    This is final, and the ID cannot be used again. With `OUTCOME_HOLD_NOT_OPEN`, `why_not_open` has the cause, if it
    could be found.

    A refused post does not close its hold, which the other bank or the operator can still post. So while
    `hold_may_be_open`, do not pay in another way: first void the hold, or see that it has expired.
    """

    def __init__(
        self, position: int, outcome: api.Outcome, why_not_open: NotOpen | None = None, hold_may_be_open: bool = False
    ) -> None:
        cause = f" ({why_not_open})" if why_not_open else ""
        if hold_may_be_open:
            cause += "; the hold may still be posted, so void it before you pay in another way"
        super().__init__(f"refused at position {position}: {api.Outcome.Name(outcome)}{cause}")
        self.why_not_open = why_not_open
        self.hold_may_be_open = hold_may_be_open
        self.position = position
        self.outcome = outcome


class IdConflict(Error):
    """You have sent a different transfer under this ID. This one did not run, but that one may have moved money.

    Look it up with `Client.transfers([id], sender="own")` before you pay again.
    """

    def __init__(self, id: str) -> None:
        super().__init__(f"the ID {id} is already used by a different transfer")
        self.id = id


class TooOld(Error):
    """The transfer's date is outside the ID window, and it has never run. Send it again with a new ID and date."""

    def __init__(self, id: str) -> None:
        super().__init__(f"transfer {id} is dated outside the ID window, and has never run; if it is a post, void its hold before you pay in another way")
        self.id = id


class OutcomeUnknown(Error):
    """The write may have run, and may yet: no answer came, or no replica could say what became of a repeat.

    Do not send it again with new IDs. Pass this to `Client.resolve` to find out.
    """

    def __init__(self, request: Write, cause: Error, count: int = 0) -> None:
        super().__init__(f"the outcome is unknown: {cause}")
        self.request = request
        self.count = count


class Unavailable(Error):
    """No answer came by the deadline. If the call was a write, it was never sent, so retry it with the same ID."""


class Invalid(Error):
    """The request is malformed. Nothing ran."""


class Denied(Error):
    """The caller may not do this, or one side did not accept the other's certificate. Nothing ran."""


class NotFound(Error):
    """The account, cycle or payment that a read named does not exist, or the caller may not see it."""


class StaleCursor(Error):
    """The ledger has been restored to a point before a feed's cursor. See `Client.last_kept_position`."""


class Precondition(Error):
    """The cluster is not in a state that allows the call. Nothing ran. The message says why.

    For example, an entry from before the cluster began to sign its log has no signed receipt.
    """


class NotVerified(Error):
    """A signed receipt, a consistency proof or a list of keys was refused. The message says why."""
