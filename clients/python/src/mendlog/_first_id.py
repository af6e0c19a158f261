"""Follows a payment by the ID that its payer gave it."""

from mendlog._errors import NotOpen, Precondition
from mendlog._route import ITEMS_PER_ENTRY, Attempts, Route
from mendlog._transfers import date_in
from mendlog.v1 import ledger_pb2 as api

DAY = 24 * 3600 * 10**9
CAUSES: dict[int, NotOpen] = {
    api.HOLD_STATE_POSTED: "posted",
    api.HOLD_STATE_VOIDED: "voided",
    api.HOLD_STATE_EXPIRED: "expired",
}


def why_not_open(route: Route, closing: api.Transfer, position: int, due: float) -> NotOpen | None:
    """Why the hold that `closing` names was not open at a position, or `None` if it may have left the ID window."""
    attempts = Attempts(route, ITEMS_PER_ENTRY)
    attempts.due = due
    # A plain look-up gives only the caller's own entry if it has one. A search by time gives every sender's.
    request = api.GetTransfersRequest(ids=[closing.hold_id])
    window_start = attempts.call("GetTransfers", request, api.GetTransfersResponse).window_start
    request.since = window_start + 1
    placed = [
        entry.position
        for entry in attempts.call("GetTransfers", request, api.GetTransfersResponse).entries
        if entry.position < position
        and entry.outcome == api.OUTCOME_ACCEPTED
        and entry.transfer.kind == api.TRANSFER_KIND_HOLD
        and entry.transfer.debit_account == closing.debit_account
        and entry.transfer.credit_account == closing.credit_account
    ]
    if not placed:
        return None if window_start else "never_placed"
    for hold in attempts.call("GetHolds", api.GetHoldsRequest(positions=[max(placed)]), api.GetHoldsResponse).holds:
        if hold.state != api.HOLD_STATE_OPEN and hold.closed_by.position < position:
            return CAUSES.get(hold.state)
        # A hold that was open and not due had been closed only by the same chain, which was undone.
        last_moment = api.GetLogPositionRequest(time=hold.deadline - 1)
        if attempts.call("GetLogPosition", last_moment, api.GetLogPositionResponse).position_at_time < position:
            return "expired"
    return None


def _is_operator(route: Route) -> bool:
    # Only the operator is given the defaults.
    limits = Attempts(route, 1).call("GetLimits", api.GetLimitsRequest(), api.GetLimitsResponse)
    return any(not it.HasField("bank") for it in limits.banks)


def accepted_positions(route: Route, request: api.GetTransfersRequest, date: int | None) -> list[int]:
    """The positions of the accepted entries that the one ID in `request` may mean, given the payment's `date`."""
    created_at: dict[int, int] = {}
    seen: set[int] = set()
    # The operator's look-up of its "own" IDs fails for one that it has only repeated for a bank.
    if request.own_only and _is_operator(route):
        request = api.GetTransfersRequest(ids=request.ids, sender_bank=0)
    own_date = date_in(request.ids[0])

    def may_be_meant(entry: api.Entry) -> bool:
        """Whether the entry's date allows it to be that payment. With another date, a random ID is another."""
        if not date or own_date or not entry.transfer.created_at:
            return True
        return min(abs(entry.transfer.created_at - date), abs(entry.time - date)) <= DAY

    def search(scope: api.GetTransfersRequest) -> api.GetTransfersResponse:
        scope.MergeFrom(request)
        found = Attempts(route, ITEMS_PER_ENTRY).call("GetTransfers", scope, api.GetTransfersResponse)
        accepted = [entry for entry in found.entries if entry.outcome == api.OUTCOME_ACCEPTED]
        # A replica of 0.6.0 adds the banks' transfers that the operator has repeated.
        if not request.own_only and request.sender_bank == 0:
            accepted = [entry for entry in accepted if not entry.sender_bank]
        created_at.update((entry.position, entry.transfer.created_at) for entry in accepted if may_be_meant(entry))
        seen.update(entry.position for entry in accepted)
        return found

    in_use = search(api.GetTransfersRequest(include_kept=True))
    # An older release does not say, so any old ID may be forgotten.
    any_old_id = api.ForgottenIds(until=in_use.window_start, epochs=1)
    forgotten = in_use.forgotten if in_use.HasField("forgotten") else any_old_id
    # A random ID that is in use may have had an earlier use, which has been forgotten.
    may_be_reused = not own_date and forgotten.epochs and (date or 0) <= in_use.window_start
    if created_at and not may_be_reused:
        return list(created_at)
    if near := date or own_date:
        if in_use.window_start and near - DAY <= in_use.window_start:
            search(api.GetTransfersRequest(since=max(0, near - DAY), until=near + DAY))
        if not created_at and near + DAY <= in_use.window_start:
            search(api.GetTransfersRequest(since=near + DAY, until=in_use.window_start))
    elif in_use.window_start and forgotten.epochs:
        search(api.GetTransfersRequest(since=forgotten.since, until=forgotten.until))
    if seen and not created_at:
        raise Precondition(f"that sender has used the ID {request.ids[0]} only on another date, so give the position")
    return [position for position, created in created_at.items() if created == date] or list(created_at)
