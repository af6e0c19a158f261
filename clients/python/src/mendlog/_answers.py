"""Reads the answer to a write. A transfer that is sent again with the same ID gets its original outcome.

After a crash a payment goes in a new request. If it ran before, its outcome is only that it is a duplicate or too old,
and the replica says beside that what became of it. This module reports what the replica says, and decides nothing.
"""

from typing import NamedTuple
from uuid import UUID

from mendlog._errors import Write
from mendlog.v1 import ledger_pb2 as api

MISMATCHED = "its answer is not that of this request"
UNEXPLAINED = (
    "a transfer did not run now, and this replica cannot say what became of it before: "
    "its archive is slow or out of reach, or it runs release 0.5"
)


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

    @property
    def moved(self) -> int:
        """What an accepted transfer that is `up_to` an amount moved. It is 0 for any other item."""
        return 0


class SweepReceipt(Receipt):
    """The receipt of an accepted sweep. It compares and unpacks as the same three fields as any other."""

    _moved: int

    @property
    def moved(self) -> int:
        return self._moved

    def __repr__(self) -> str:
        return f"{super().__repr__()[:-1]}, moved={self._moved})"


def with_moved(receipt: Receipt, moved: int) -> Receipt:
    if moved == 0:
        return receipt
    sweep = SweepReceipt(*receipt)
    sweep._moved = moved
    return sweep


def _is_in_doubt(repeat: api.Repeat) -> bool:
    """Whether the replica has found the ID's earlier use, and cannot say more however often it is asked."""
    return repeat.kind == api.REPEAT_KIND_UNKNOWN and repeat.first_position > 0


def why_no_answer(request: Write, count: int, answer: api.WriteResponse) -> str | None:
    """Why an answer does not give the true outcome of each of a request's `count` items, or `None` if it does."""
    # A proposal that was named only by its position has no count.
    count = count or len(answer.outcomes)
    if (
        (answer.client_id != request.client_id.lower() and answer.binary_client_id != UUID(request.client_id).bytes)
        or answer.request_number != request.request_number
        or len(answer.outcomes) != count
        or len(answer.moved) > count
        or any(repeat.index >= count for repeat in answer.repeats)
    ):
        return MISMATCHED
    # Release 0.5 lists no repeat. In other writes, a duplicate that is not listed is an account.
    hiding = {api.OUTCOME_TOO_OLD}
    if isinstance(request, api.CreateTransfersRequest):
        hiding.add(api.OUTCOME_DUPLICATE_ID)
    unexplained = {index for index, outcome in enumerate(answer.outcomes) if outcome in hiding}
    known = (api.REPEAT_KIND_SAME, api.REPEAT_KIND_CONFLICT, api.REPEAT_KIND_NEVER_RAN, api.REPEAT_KIND_PROVISIONAL)
    for repeat in answer.repeats:
        if repeat.kind in known or _is_in_doubt(repeat):
            unexplained.discard(repeat.index)
        elif answer.outcomes[repeat.index] != api.OUTCOME_ID_UNVERIFIABLE:
            return UNEXPLAINED
    return UNEXPLAINED if unexplained else None


def receipts_of(answer: api.WriteResponse) -> list[Receipt]:
    """The receipt of each item, from an answer that `why_no_answer` has passed."""
    receipts = [Receipt(position, outcome) for position, outcome in enumerate(answer.outcomes, answer.first_position)]
    for index, moved in enumerate(answer.moved):
        receipts[index] = with_moved(receipts[index], moved)
    for repeat in answer.repeats:
        if repeat.kind == api.REPEAT_KIND_CONFLICT:
            receipts[repeat.index] = Receipt(receipts[repeat.index].position, api.OUTCOME_DUPLICATE_ID)
        elif repeat.kind == api.REPEAT_KIND_PROVISIONAL:
            receipts[repeat.index] = Receipt(receipts[repeat.index].position, api.OUTCOME_TOO_MANY_UNDATED_IDS)
        elif _is_in_doubt(repeat):
            receipts[repeat.index] = Receipt(receipts[repeat.index].position, api.OUTCOME_ID_UNVERIFIABLE)
        elif repeat.kind in (api.REPEAT_KIND_SAME, api.REPEAT_KIND_NEVER_RAN) and repeat.first_position:
            first = Receipt(repeat.first_position, repeat.first_outcome, earlier=True)
            receipts[repeat.index] = with_moved(first, repeat.first_moved)
    return receipts
