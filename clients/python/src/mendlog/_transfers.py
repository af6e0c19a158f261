"""Makers of the four kinds of transfer.

Each gets a random ID unless it is given one. If a payment must survive a crash of your own process, give it
an ID that you have stored: sent again with the same ID and contents, it runs once and gets its first outcome.
That goes for a post or a void too, which has an ID of its own.
"""

from uuid import UUID, uuid4

from mendlog.v1 import ledger_pb2 as api

Id = UUID | str


def transfer(
    debit: int, credit: int, amount: int, *, id: Id | None = None, reference: str = "", linked: bool = False
) -> api.Transfer:
    """Moves `amount`, in minor units, at once. If `linked`, it stands or falls with the next of its call."""
    return api.Transfer(
        id=str(uuid4() if id is None else id),
        debit_account=debit,
        credit_account=credit,
        amount=amount,
        reference=reference,
        linked=linked,
    )


def hold(
    debit: int,
    credit: int,
    amount: int,
    timeout_seconds: int,
    *,
    id: Id | None = None,
    reference: str = "",
    linked: bool = False,
) -> api.Transfer:
    """Reserves `amount` until it is posted, voided or expires."""
    made = transfer(debit, credit, amount, id=id, reference=reference, linked=linked)
    made.kind, made.timeout_seconds = api.TRANSFER_KIND_HOLD, timeout_seconds
    return made


def post(
    hold: api.Transfer,
    amount: int | None = None,
    *,
    id: Id | None = None,
    reference: str = "",
    linked: bool = False,
) -> api.Transfer:
    """Settles `amount` of a hold, or all of it, and releases the rest."""
    amount = hold.amount if amount is None else amount
    made = transfer(
        hold.debit_account, hold.credit_account, amount, id=id, reference=reference, linked=linked
    )
    made.kind, made.hold_id = api.TRANSFER_KIND_POST, hold.id
    return made


def void(
    hold: api.Transfer, *, id: Id | None = None, reference: str = "", linked: bool = False
) -> api.Transfer:
    """Releases a hold, and moves nothing."""
    made = post(hold, id=id, reference=reference, linked=linked)
    made.kind = api.TRANSFER_KIND_VOID
    return made
