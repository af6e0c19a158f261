"""Constructors of the kinds of transfer, and the test of whether a logged transfer moved money.

Each transfer gets a version 7 ID and today's date, unless it is given an ID. If a payment must survive a crash of your
own process, give it an ID that you have stored: sent again with the same ID and contents, it runs once and gets its
first outcome. Make that ID with `new_transfer_id`, or else store a `created_at` with it and give the same one each time.
That goes for a post, a void or a return too, which has an ID of its own.
"""

import secrets
import time
from datetime import datetime, timedelta, timezone
from uuid import UUID

from mendlog._errors import Error, Invalid
from mendlog.v1 import ledger_pb2 as api

Id = UUID | str
# A moment: a `datetime`, or nanoseconds since 1970 as in the API.
Time = datetime | int
# As nanoseconds this is in 1973. Any present-day time in seconds, milliseconds or microseconds is below it.
EARLIEST_DATE = 10**17


def nanoseconds(moment: Time) -> int:
    if isinstance(moment, int):
        return moment
    since_1970 = moment.astimezone(timezone.utc) - datetime.fromtimestamp(0, timezone.utc)
    return since_1970 // timedelta(microseconds=1) * 1000


def new_transfer_id() -> UUID:
    """A version 7 UUID, which has the current time in it. The ledger never pays one twice, however late it is resent."""
    milliseconds = time.time_ns() // 10**6
    return UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))


def date_in(id: Id) -> int | None:
    """The time in a version 7 UUID, in nanoseconds since 1970."""
    try:
        parsed = UUID(str(id))
    except ValueError:
        raise Invalid(f"{id!r} is not a UUID") from None
    return (parsed.int >> 80) * 10**6 if parsed.version == 7 else None


def transfer(
    debit: int,
    credit: int,
    amount: int,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """Moves `amount`, in minor units, at once. `linked` chains it to the next transfer of the same call.

    `attachment` is a message of up to 4,096 bytes, which reaches the other bank if the transfer is accepted.
    """
    if created_at is None:
        # Date a transfer only if its ID is new, since a stored ID may be older. Whole seconds take the least
        # log space.
        created_at = int(time.time()) * 10**9 if id is None else 0
    elif not isinstance(created_at, datetime) and 0 < created_at < EARLIEST_DATE:
        # A new ledger would accept such a date, and would refuse it only once history had left its ID window.
        raise Invalid("created_at must be a datetime, or nanoseconds since 1970")
    return api.Transfer(
        id=str(new_transfer_id() if id is None else id),
        debit_account=debit,
        credit_account=credit,
        amount=amount,
        reference=reference,
        linked=linked,
        attachment=attachment,
        created_at=nanoseconds(created_at),
    )


def named_by_date(unnamed: api.Transfer, id: Id, original_date: Time) -> api.Transfer:
    """A copy of a transfer that is named by an ID, such as its UETR, and the original date of its message.

    That pair is paid at most once, however late, and counts toward no limit of undated IDs. The ID alone is a
    duplicate only within the ID window, so never take the date from a clock. It needs level 6.
    """
    if original_date is None or nanoseconds(original_date) < EARLIEST_DATE:
        raise Invalid("original_date must be a datetime, or nanoseconds since 1970")
    named = api.Transfer()
    named.CopyFrom(unnamed)
    named.id = str(id)
    named.created_at = nanoseconds(original_date)
    named.named_by_date = True
    return named


def up_to(exact: api.Transfer) -> api.Transfer:
    """A copy of an immediate transfer or a return, as a sweep: its amount is only the most that it may move.

    It moves no more than the debit account has and does not hold, and is refused if that is nothing. What it moved is
    its receipt's `moved`, and the `amount` of its entry in the log. It needs level 6.
    """
    sweep = api.Transfer()
    sweep.CopyFrom(exact)
    sweep.up_to, sweep.amount = exact.up_to or exact.amount, 0
    return sweep


def despite_freeze(plain: api.Transfer) -> api.Transfer:
    """A copy of an immediate transfer or a return that may take money from a frozen account, but not its overdraft.

    Only the operator may send it, and it needs level 6.
    """
    recovery = api.Transfer()
    recovery.CopyFrom(plain)
    recovery.despite_freeze = True
    return recovery


def funding(
    debit: int,
    credit: int,
    amount: int,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    linked: bool = False,
) -> api.Transfer:
    """A transfer that counts in no bank's net figure or cap, such as an opening balance or a top-up.

    Only the operator may send it, and it needs level 4.
    """
    made = transfer(debit, credit, amount, id=id, created_at=created_at, reference=reference, linked=linked)
    made.funding = True
    return made


def hold(
    debit: int,
    credit: int,
    amount: int,
    timeout_seconds: int,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """Reserves `amount` until it is posted, voided or expires."""
    made = transfer(
        debit, credit, amount, id=id, created_at=created_at, reference=reference, linked=linked, attachment=attachment
    )
    made.kind, made.timeout_seconds = api.TRANSFER_KIND_HOLD, timeout_seconds
    return made


def firm_hold(
    debit: int,
    credit: int,
    amount: int,
    timeout_seconds: int,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """A hold that the payee's bank decides, by a hard deadline: `created_at` plus the timeout. It needs level 4.

    Only that bank can close it, by posting the whole amount or voiding it with a reason. With an `id`, give
    `created_at` too, unless the ID is a version 7 UUID.
    """
    if created_at is None:
        created_at = time.time_ns() if id is None else date_in(id)
    made = hold(debit, credit, amount, timeout_seconds, id=id, created_at=created_at, reference=reference, linked=linked)
    made.firm, made.attachment = True, attachment
    return made


def post(
    hold: api.Transfer | api.Hold,
    amount: int | None = None,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str | None = None,
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """Settles `amount` of a hold, or all of it, and releases the rest. By default it has the hold's reference."""
    if reference is None:
        reference = hold.reference
    amount = hold.amount if amount is None else amount
    debit, credit = hold.debit_account, hold.credit_account
    made = transfer(
        debit, credit, amount, id=id, created_at=created_at, reference=reference, linked=linked, attachment=attachment
    )
    made.kind, made.hold_id = api.TRANSFER_KIND_POST, hold.id
    return made


def void(
    hold: api.Transfer | api.Hold,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str | None = None,
    reason: str = "",
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """Releases a hold, and moves nothing. By default it has the hold's reference.

    `reason` is up to four capital letters or digits, such as ISO 20022's AC04.
    """
    made = post(hold, id=id, created_at=created_at, reference=reference, linked=linked, attachment=attachment)
    made.kind = api.TRANSFER_KIND_VOID
    made.reason = reason
    return made


def pay_back(
    payment: api.GetReturnableResponse,
    amount: int | None = None,
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    reason: str = "",
    linked: bool = False,
    attachment: bytes = b"",
) -> api.Transfer:
    """Returns `amount` of a payment that `Client.returnable` found, or all that remains. `reason` is as for `void`.

    What remains changes once a return has run. So to send one again under a stored ID, give its amount.
    """
    amount = payment.remaining if amount is None else amount
    debit, credit = payment.debit_account, payment.credit_account
    made = transfer(
        debit, credit, amount, id=id, created_at=created_at, reference=reference, linked=linked, attachment=attachment
    )
    made.kind = api.TRANSFER_KIND_RETURN
    made.original.CopyFrom(payment.original)
    made.reason = reason
    return made


def note(
    debit: int,
    credit: int,
    attachment: bytes = b"",
    *,
    id: Id | None = None,
    created_at: Time | None = None,
    reference: str = "",
    linked: bool = False,
) -> api.Transfer:
    """A message from the bank of account `debit` to the bank of account `credit`, which moves no money.

    It is in both banks' feeds as an entry's `note`, and on no statement.
    """
    made = transfer(
        debit, credit, 0, id=id, created_at=created_at, reference=reference, linked=linked, attachment=attachment
    )
    made.kind = api.TRANSFER_KIND_NOTE
    return made


def transfer_or_note(entry: api.Entry) -> api.Transfer:
    """What the sender of an entry sent as a transfer."""
    return entry.note if entry.HasField("note") else entry.transfer


def payment_in(entry: api.Entry) -> api.Transfer | None:
    """The entry's transfer, if it moved money: an accepted immediate transfer, post or return.

    An accepted hold, void or expiry also has two accounts and an amount, but moves nothing. An accepted transfer of a
    kind that is newer than this client raises `Error`, because it may have moved money.
    """
    if not entry.HasField("transfer") or entry.outcome != api.OUTCOME_ACCEPTED:
        return None
    if entry.transfer.kind not in api.TransferKind.values():
        raise Error("the transfer's kind is newer than this client")
    moves_money = entry.transfer.kind in (api.TRANSFER_KIND_IMMEDIATE, api.TRANSFER_KIND_POST, api.TRANSFER_KIND_RETURN)
    return entry.transfer if moves_money else None
