"""Converts between the text IDs that callers see and the shorter forms that go over the network."""

from mendlog.v1 import ledger_pb2 as api

# From this level, every replica takes binary IDs. The replica's release would not do, because a proxy may pass each
# call to a different replica.
BINARY_IDS_LEVEL = 6


def _to_bytes(text: str) -> bytes:
    """The bytes of a UUID. They are empty if the text is not one, which is left for the replica to refuse."""
    if len(text) != 36 or text[8:24:5] != "----":
        return b""
    try:
        parsed = bytes.fromhex(text.replace("-", ""))
    except ValueError:
        return b""
    return parsed if len(parsed) == 16 else b""


def _to_text(id: bytes) -> str:
    digits = id.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def with_binary_ids(request: api.CreateTransfersRequest) -> api.CreateTransfersRequest:
    """A copy that a replica takes for the same request."""
    copy = api.CreateTransfersRequest()
    copy.CopyFrom(request)
    if not copy.binary_client_id and (parsed := _to_bytes(copy.client_id)):
        copy.client_id, copy.binary_client_id = "", parsed
    for transfer in copy.transfers:
        if not transfer.binary_id and (parsed := _to_bytes(transfer.id)):
            transfer.id, transfer.binary_id = "", parsed
        if (parsed := _to_bytes(transfer.hold_id)) and not transfer.binary_hold_id:
            transfer.hold_id, transfer.binary_hold_id = "", parsed
    return copy


def expand(page: api.ReadLogResponse) -> api.ReadLogResponse:
    """Turns a compact page, in place, into the page that would have been sent without `compact`."""
    position, time, date, client_id = 0, 0, 0, ""
    for entry in page.entries:
        if step := entry.position_step:
            entry.position = position = position + step
            entry.time = time = time + entry.time_step
            entry.position_step = entry.time_step = 0
        else:
            position, time = entry.position, entry.time
        if entry.request_number:
            if entry.binary_client_id:
                client_id, entry.binary_client_id = _to_text(entry.binary_client_id), b""
            entry.client_id = entry.client_id or client_id
        transfer = entry.note if entry.HasField("note") else entry.transfer
        if created_at := transfer.created_at:
            date = created_at
        elif transfer.named_by_date or entry.HasField("date_step"):
            transfer.created_at = date = date + entry.date_step
            entry.ClearField("date_step")
        if parsed := transfer.binary_id:
            transfer.id, transfer.binary_id = _to_text(parsed), b""
        if parsed := transfer.binary_hold_id:
            transfer.hold_id, transfer.binary_hold_id = _to_text(parsed), b""
    return page
