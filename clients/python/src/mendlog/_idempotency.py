"""Makes transfers idempotent across processes: one that is resent with the same ID gets its original outcome.

The client's own retries end with its process. After a crash a payment goes in a new request, and if it ran before,
the ledger reports only a duplicate ID. That is not a refusal, because the money may have moved. So the client looks
up the ID's owner, which is the first transfer that used it, and this module compares the two.
"""

from collections.abc import Sequence
from typing import NamedTuple

from mendlog._transfers import transfer_or_note
from mendlog.v1 import ledger_pb2 as api


class Receipt(NamedTuple):
    """The durable answer for one account or transfer. Refusals have a position too.

    `earlier` says that the same transfer had been sent before under its ID, and that the position and outcome
    are those of that first time. `OUTCOME_DUPLICATE_ID` means that a different transfer owns the ID.
    """

    position: int
    outcome: api.Outcome
    earlier: bool = False

    @property
    def accepted(self) -> bool:
        return self.outcome == api.OUTCOME_ACCEPTED


def duplicate_ids(transfers: Sequence[api.Transfer], receipts: Sequence[Receipt]) -> set[str]:
    """The IDs that the ledger reported as duplicates, in its canonical lower-case form."""
    sent = zip(transfers, receipts)
    return {transfer.id.lower() for transfer, receipt in sent if receipt.outcome == api.OUTCOME_DUPLICATE_ID}


def hidden_ids(
    transfers: Sequence[api.Transfer], owners: dict[str, list[api.Entry]], found: api.GetTransfersResponse
) -> set[str]:
    """The IDs of the transfers that may have run and been forgotten, before a use with another date.

    That later use's refusal, or its other contents, would be a false answer.
    """

    def settles(use: api.Entry, transfer: api.Transfer) -> bool:
        owner = transfer_or_note(use)
        is_paid = use.outcome == api.OUTCOME_ACCEPTED and _is_repeat(transfer, owner)
        return is_paid or owner.created_at == transfer.created_at

    old = (it for it in transfers if found.forgotten.epochs and 0 < it.created_at <= found.window_start)
    return {it.id.lower() for it in old if not any(settles(use, it) for use in owners.get(it.id.lower(), []))}


def ids_of_late_rivals(transfers: Sequence[api.Transfer], owners: dict[str, list[api.Entry]]) -> set[str]:
    """The IDs of which all that is known is that different transfers were too old.

    Such a refusal takes the ID, and so hides a use that has been forgotten.
    """

    def is_late_rival(use: api.Entry, transfer: api.Transfer) -> bool:
        return use.outcome == api.OUTCOME_TOO_OLD and not _is_repeat(transfer, transfer_or_note(use))

    return {it.id.lower() for it in transfers if all(is_late_rival(use, it) for use in owners.get(it.id.lower(), []))}


def with_first_outcomes(
    transfers: Sequence[api.Transfer], receipts: Sequence[Receipt], owners: dict[str, list[api.Entry]]
) -> list[Receipt]:
    """Replaces the receipt of each duplicate with the original one, if the two transfers are identical.

    A chain must never appear partly accepted. That could happen if it shared some transfers with an earlier
    accepted chain, so those remain duplicates.
    """
    settled: list[Receipt] = []
    chain: list[tuple[Receipt, Receipt]] = []
    for transfer, receipt in zip(transfers, receipts):
        first = receipt
        if receipt.outcome == api.OUTCOME_DUPLICATE_ID:
            first = _first_receipt(transfer, owners[transfer.id.lower()]) or receipt
        chain.append((receipt, first))
        if not transfer.linked:
            whole = all(first.accepted for _, first in chain)
            # A member that is too old leaves the whole chain's first outcome in doubt.
            too_old = any(first.outcome == api.OUTCOME_TOO_OLD for _, first in chain)
            for given, first in chain:
                if whole or not first.accepted:
                    settled.append(first)
                else:
                    settled.append(Receipt(given.position, api.OUTCOME_TOO_OLD) if too_old else given)
            chain.clear()
    return settled


def _first_receipt(transfer: api.Transfer, uses: list[api.Entry]) -> Receipt | None:
    """The receipt that `transfer` got before, given the entries that have used its ID."""
    same = [it for it in uses if it.outcome != api.OUTCOME_DUPLICATE_ID and _is_repeat(transfer, transfer_or_note(it))]
    if not same:
        return None
    first = min(
        same,
        key=lambda it: (
            it.outcome != api.OUTCOME_ACCEPTED,
            it.outcome == api.OUTCOME_TOO_OLD,
            transfer_or_note(it).created_at != transfer.created_at,
        ),
    )
    # A refusal says that no money has moved under the ID. That is untrue if a different transfer was accepted
    # under it, other than another bank's leg of the same payment.
    if first.outcome != api.OUTCOME_ACCEPTED and any(
        it.sender_bank == first.sender_bank or transfer_or_note(it).debit_account == transfer.debit_account
        for it in uses
        if it.outcome == api.OUTCOME_ACCEPTED
    ):
        return None
    return Receipt(first.position, first.outcome, earlier=True)


def _is_repeat(transfer: api.Transfer, owner: api.Transfer) -> bool:
    """Whether two transfers are the same payment. Dates are ignored, since a resend may not know the original one."""
    copy = api.Transfer()
    copy.CopyFrom(transfer)
    copy.id = transfer.id.lower()
    copy.hold_id = transfer.hold_id.lower()
    copy.created_at = owner.created_at
    copy.named_by_date = owner.named_by_date
    return copy == owner
