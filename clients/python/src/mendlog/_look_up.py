"""Looks transfers up, with all their attachments. One answer has only 1 MiB of them, or 256 of the longest."""

from collections.abc import Sequence

from mendlog._errors import Unavailable
from mendlog._route import ITEMS_PER_ENTRY, Attempts, Route
from mendlog._transfers import transfer_or_note
from mendlog.v1 import ledger_pb2 as api


def get_transfers(route: Route, request: api.GetTransfersRequest) -> api.GetTransfersResponse:
    """Calls `GetTransfers`, and asks again for what its answer left out."""
    first = Attempts(route, ITEMS_PER_ENTRY * len(request.ids))
    answer = first.call("GetTransfers", request, api.GetTransfersResponse)

    # The later rounds are for IDs that several senders have used.
    for at_once in (256, 16, 1):
        partial = [entry for entry in answer.entries if entry.omitted_attachment]
        if not partial:
            return answer
        ids = list(dict.fromkeys(transfer_or_note(entry).id for entry in partial))
        whole: dict[int, api.Entry] = {}
        again = api.GetTransfersRequest()
        again.CopyFrom(request)
        for start in range(0, len(ids), at_once):
            again.ids[:] = ids[start : start + at_once]
            attempts = Attempts(route, ITEMS_PER_ENTRY * len(again.ids))
            attempts.due = first.due
            found = attempts.call("GetTransfers", again, api.GetTransfersResponse)
            whole.update((entry.position, entry) for entry in found.entries if not entry.omitted_attachment)
        for entry in partial:
            if entry.position in whole:
                entry.CopyFrom(whole[entry.position])
    if any(entry.omitted_attachment for entry in answer.entries):
        raise Unavailable("some attachments could not be read; name the sender, and try again")
    return answer


def get_holds(route: Route, positions: Sequence[int]) -> list[api.Hold]:
    """Calls `GetHolds`, and asks again for the attachments that its answer left out."""

    def call(wanted: Sequence[int]) -> Sequence[api.Hold]:
        attempts = Attempts(route, ITEMS_PER_ENTRY * len(wanted))
        return attempts.call("GetHolds", api.GetHoldsRequest(positions=wanted), api.GetHoldsResponse).holds

    holds = call(positions)
    partial = [hold for hold in holds if hold.closed_by.omitted_attachment]
    for start in range(0, len(partial), 256):
        some = partial[start : start + 256]
        for hold, whole in zip(some, call([hold.position for hold in some]), strict=True):
            hold.CopyFrom(whole)
    return list(holds)
