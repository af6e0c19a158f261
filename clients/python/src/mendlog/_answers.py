"""Reads the answer to a write. A transfer that is sent again with the same ID gets its original outcome.

After a crash a payment goes in a new request. If it ran before, its outcome is only that it is a duplicate or too old,
and the replica says beside that what became of it. This module reports what the replica says, and decides nothing.
"""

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


def explains_every_repeat(answer: api.WriteResponse) -> bool:
    """Whether the answer to some transfers has each one's true outcome. Release 0.5 explains no repeat."""
    known = (api.REPEAT_KIND_SAME, api.REPEAT_KIND_CONFLICT, api.REPEAT_KIND_NEVER_RAN, api.REPEAT_KIND_PROVISIONAL)
    explained = {repeat.index for repeat in answer.repeats if repeat.kind in known}
    hiding = (api.OUTCOME_DUPLICATE_ID, api.OUTCOME_TOO_OLD)
    return all(index in explained for index, outcome in enumerate(answer.outcomes) if outcome in hiding)


def receipts_of(answer: api.WriteResponse, *, first_outcomes: bool) -> list[Receipt]:
    """The receipt of each item. With `first_outcomes`, the answer must explain every repeat."""
    receipts = [Receipt(position, outcome) for position, outcome in enumerate(answer.outcomes, answer.first_position)]
    for index, moved in enumerate(answer.moved):
        receipts[index] = with_moved(receipts[index], moved)
    for repeat in answer.repeats if first_outcomes else ():
        if repeat.kind == api.REPEAT_KIND_CONFLICT:
            receipts[repeat.index] = Receipt(receipts[repeat.index].position, api.OUTCOME_DUPLICATE_ID)
        elif repeat.kind == api.REPEAT_KIND_PROVISIONAL:
            receipts[repeat.index] = Receipt(receipts[repeat.index].position, api.OUTCOME_TOO_MANY_UNDATED_IDS)
        elif repeat.first_position:
            first = Receipt(repeat.first_position, repeat.first_outcome, earlier=True)
            receipts[repeat.index] = with_moved(first, repeat.first_moved)
    return receipts
