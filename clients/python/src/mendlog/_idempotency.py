"""Gives a transfer that is sent again under its ID the outcome that it had the first time.

The client's own retries end with its process. After a crash a payment goes in a new request, and if it ran
before, the ledger answers only that its ID is a duplicate. That is no refusal: the money may have moved. So
the client looks up the entry that owns the ID, and this module compares the two.
"""

from collections.abc import Sequence
from typing import NamedTuple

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
    """The IDs whose owners must be looked up, spelled as the ledger spells them."""
    sent = zip(transfers, receipts)
    return {transfer.id.lower() for transfer, receipt in sent if receipt.outcome == api.OUTCOME_DUPLICATE_ID}


def with_first_outcomes(
    transfers: Sequence[api.Transfer], receipts: Sequence[Receipt], owners: dict[str, api.Entry]
) -> list[Receipt]:
    """Replaces the receipt of each duplicate that is the same as the owner of its ID.

    A chain is never reported as accepted in part. That would happen if it shared some transfers with an
    earlier chain that was accepted, and those stay duplicates.
    """
    settled: list[Receipt] = []
    chain: list[tuple[Receipt, Receipt]] = []
    for transfer, receipt in zip(transfers, receipts):
        first = receipt
        if receipt.outcome == api.OUTCOME_DUPLICATE_ID:
            owner = owners[transfer.id.lower()]
            if _is_repeat(transfer, owner.transfer):
                first = Receipt(owner.position, owner.outcome, earlier=True)
        chain.append((receipt, first))
        if not transfer.linked:
            whole = all(first.accepted for _, first in chain)
            settled += (first if whole or not first.accepted else receipt for receipt, first in chain)
            chain.clear()
    return settled


def _is_repeat(transfer: api.Transfer, owner: api.Transfer) -> bool:
    """Whether it is the same payment. Dates are left out, since a repeat may not know the first one."""
    copy = api.Transfer()
    copy.CopyFrom(transfer)
    copy.id = transfer.id.lower()
    copy.hold_id = transfer.hold_id.lower()
    copy.created_at = owner.created_at
    return copy == owner
