"""Which requests an older release would misread, since it drops the fields that it does not know."""

from google.protobuf.message import Message

from mendlog._errors import Precondition
from mendlog.v1 import ledger_pb2 as api

# The level of the release that added firm holds, funding, notes, attachments and long references, lists of incoming
# holds, and finding a payment by its hold. And that release's wire version.
FINALITY = 4
FINALITY_WIRE_VERSION = 12
# The longest reference that every level takes.
SHORT_REFERENCE_BYTES = 35


def needs_finality(request: Message) -> bool:
    """Whether a request has a field that the releases before level 4 lack."""
    if isinstance(request, api.CreateTransfersRequest):
        return any(map(_is_newer, request.transfers))
    if isinstance(request, api.ListOpenHoldsRequest):
        return request.incoming
    return isinstance(request, api.ProposeRequest | api.ApproveRequest)


def require_finality(status: api.GetStatusResponse) -> None:
    """Raises unless the replica's release has level 4, even if `--max-level` lowers its offer."""
    if status.offered_level < FINALITY and status.newest_wire_version < FINALITY_WIRE_VERSION:
        raise Precondition(
            f"this request needs level {FINALITY}, and the replica offers only level {status.offered_level}, "
            "so nothing ran; finish the upgrade"
        )


def _is_newer(transfer: api.Transfer) -> bool:
    return (
        transfer.firm
        or transfer.funding
        or transfer.kind == api.TRANSFER_KIND_NOTE
        or bool(transfer.attachment)
        or len(transfer.reference.encode()) > SHORT_REFERENCE_BYTES
    )
