"""`Client`, the public interface for writing to and reading from the ledger."""

import copy
import random
import threading
from collections.abc import Callable, Generator, Iterable
from contextlib import suppress
from time import monotonic
from typing import Literal
from uuid import uuid4

from mendlog._answers import Receipt, receipts_of, why_no_answer
from mendlog._errors import (
    Error,
    IdConflict,
    Invalid,
    NotFound,
    NotOpen,
    NotVerified,
    OutcomeUnknown,
    Precondition,
    Refused,
    TooOld,
    Write,
)
from mendlog._feed import read_log
from mendlog._first_id import accepted_positions, why_not_open
from mendlog._look_up import get_holds, get_transfers
from mendlog._receipts import Note
from mendlog._route import ITEMS_PER_ENTRY, Attempts, Route, is_from_older_release
from mendlog._tls import Tls
from mendlog._transfers import EARLIEST_DATE, Id, Time, nanoseconds
from mendlog.v1 import ledger_pb2 as api

# The most returns that one call lists.
RETURNS_PER_PAGE = 100
# The most bytes of transfers in one request, and what each counts besides its reference and attachment.
MAX_REQUEST_BYTES = 1_600_000
TRANSFER_BYTES = 125


def _check_size(transfers: Iterable[api.Transfer]) -> None:
    """Refuses transfers that no replica would take in one request."""
    size = sum(TRANSFER_BYTES + len(item.reference.encode()) + len(item.attachment) for item in transfers)
    if size > MAX_REQUEST_BYTES:
        raise Invalid("one call's transfers may have 1,600,000 bytes, at 125 each plus references and attachments")


def _moment(time: Time) -> int:
    """A time in a query, as the API takes it."""
    # Seconds would be read as a moment in 1970, and a search up to then would say that a payment had not run.
    if isinstance(time, int) and 10**9 <= time < EARLIEST_DATE:
        raise Invalid("a time must be a datetime, or nanoseconds since 1970")
    return nanoseconds(time)


def _bound(time: Time | None) -> int | None:
    """One end of a range of time, as the API takes it."""
    return None if time is None else _moment(time)


def _sender_bank(sender: int | Literal["own", "operator"] | None) -> int | None:
    """A sender, as the API's `sender_bank` takes it."""
    if sender == "operator":
        return 0
    return None if sender == "own" else sender


class Client:
    """A client of one cluster. Threads may share it. Like gRPC itself, it does not survive a fork.

    `addresses` are the replicas' `host:port`. Unless `in_order` is set they are shuffled, which spreads clients
    over the cluster. A call may take `deadline` seconds, including retries. A silent replica is abandoned after
    `attempt_timeout` seconds, or longer if answers are usually slow.
    """

    def __init__(
        self,
        addresses: Iterable[str],
        *,
        tls: Tls | None = None,
        deadline: float = 10.0,
        attempt_timeout: float = 0.2,
        in_order: bool = False,
    ) -> None:
        order = addresses.split(",") if isinstance(addresses, str) else list(addresses)
        if not order:
            raise Invalid("a client needs the address of at least one replica")
        if not in_order:
            random.shuffle(order)
        self._route = Route(order, tls, deadline, attempt_timeout)
        self._id = str(uuid4())
        self._number = 0
        self._lock = threading.Lock()
        self._incarnation: int | None = None

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._route.close()

    def in_incarnation(self, incarnation: int) -> "Client":
        """A client whose transfers name `incarnation`, and so pass the fence of the restore that began it.

        After a restore, a transfer that may be older than it raises `Precondition`, since it may have been refused.
        Send it with this client once your records show that it was not. Closing either client closes both.
        """
        named = copy.copy(self)
        named._id = str(uuid4())
        named._incarnation = incarnation
        return named

    def pay(self, transfer: api.Transfer) -> int:
        """Makes one transfer, and returns its position. A refusal raises `Refused`.

        If you have sent the same transfer before under its ID, even from another process, this gives its first
        outcome. If you have sent a different one, it raises `IdConflict`. If it has never run, and its date is
        outside the ID window, it raises `TooOld`.
        """
        due = monotonic() + self._route.deadline
        [receipt] = self.submit([transfer])
        if receipt.outcome == api.OUTCOME_DUPLICATE_ID:
            raise IdConflict(transfer.id)
        if receipt.outcome == api.OUTCOME_TOO_OLD:
            raise TooOld(transfer.id)
        if receipt.outcome == api.OUTCOME_TOO_MANY_UNDATED_IDS:
            raise Precondition("the limit of undated IDs is reached: ask the operator for room, and send the same ID again")
        if receipt.outcome == api.OUTCOME_ID_UNVERIFIABLE:
            raise Precondition("the ID may have been paid before: look it up, or send the payment in its first chain and named by its first date")
        if not receipt.accepted:
            why = None
            if receipt.outcome == api.OUTCOME_HOLD_NOT_OPEN:
                # The refusal is final, so it is reported even if its cause cannot be read in time.
                with suppress(Error):
                    why = why_not_open(self._route, transfer, receipt.position, due)
            hold_may_be_open = transfer.kind == api.TRANSFER_KIND_POST and why in (None, "never_placed")
            raise Refused(receipt.position, receipt.outcome, why, hold_may_be_open)
        return receipt.position

    def submit(self, transfers: Iterable[api.Transfer]) -> list[Receipt]:
        """Makes from 1 to 10,000 transfers, in order. Each is accepted or refused by itself, unless linked.

        One that you have sent before under its ID gets its first receipt, marked `earlier`.
        """
        request = api.CreateTransfersRequest(
            client_id=self._id,
            request_number=self._next(),
            transfers=transfers,
            long_references=True,
            incarnation=self._incarnation,
        )
        _check_size(request.transfers)
        return self._write(request)

    def create_accounts(self, accounts: Iterable[api.Account]) -> list[Receipt]:
        """Opens from 1 to 10,000 accounts. A bank may open its own, with no overdraft, in a currency that it has."""
        request = api.CreateAccountsRequest(
            client_id=self._id, request_number=self._next(), accounts=accounts
        )
        return self._write(request)

    def apply_controls(self, controls: Iterable[api.Control]) -> list[Receipt]:
        """Applies from 1 to 10,000 controls, such as `set_limit`, all together.

        A bank may send only `set_receiving`, and a `set_limit` of its own `LIMIT_RECONCILED`.
        """
        request = api.ApplyControlsRequest(client_id=self._id, request_number=self._next(), controls=controls)
        return self._write(request)

    def propose(
        self,
        *,
        accounts: Iterable[api.Account] = (),
        transfers: Iterable[api.Transfer] = (),
        controls: Iterable[api.Control] = (),
    ) -> list[Receipt]:
        """Logs items of one kind, which do not run until an operator with another name approves them.

        The first receipt's position names the proposal. The certificate must have a name, as `operator-alice` does.
        """
        request = api.ProposeRequest(
            client_id=self._id, request_number=self._next(), accounts=accounts, transfers=transfers, controls=controls
        )
        _check_size(request.transfers)
        return self._write(request)

    def approve(self, proposal: api.Proposal) -> list[Receipt]:
        """Runs another operator's proposal, as `proposals` gave it, and returns its items' receipts.

        As with `submit`, a transfer that has run before gets its first receipt. If the proposal has already been
        approved, other items get `OUTCOME_PROPOSAL_NOT_OPEN`.
        """
        request = api.ApproveRequest(
            client_id=self._id, request_number=self._next(), position=proposal.position, time=proposal.time
        )
        return self._write(request, proposal.count)

    def proposals(self) -> api.ListProposalsResponse:
        """Whether the two-person rule is in force, and the open proposals. Only operators and auditors may ask."""
        return Attempts(self._route, 1).call("ListProposals", api.ListProposalsRequest(), api.ListProposalsResponse)

    def resolve(self, unknown: OutcomeUnknown) -> list[Receipt]:
        """Resends the identical request. If it ran, this returns its original answer. If not, it runs now.

        Unlike `pay`, this does not raise `Refused`, so check each receipt. If a restore's fence stops the write,
        call this on a client from `in_incarnation`.
        """
        request = copy.deepcopy(unknown.request)
        if isinstance(request, api.CreateTransfersRequest) and self._incarnation is not None:
            request.incarnation = self._incarnation
        return self._write(request, unknown.count, sent_before=True)

    def accounts(self, ids: Iterable[int]) -> list[api.AccountState]:
        """Reads accounts at one log position. Returns those that exist, in the order requested."""
        request = api.GetAccountsRequest(ids=ids)
        attempts = Attempts(self._route, len(request.ids))
        return list(attempts.call("GetAccounts", request, api.GetAccountsResponse).accounts)

    def list_accounts(self, *, bank: int | None = None, after: int = 0, limit: int = 100) -> list[api.AccountState]:
        """A page of up to 1,000 accounts, in the order in which they were opened. A page that is not full is the last.

        For the next page, pass the last account's ID as `after`. A bank gets its own accounts. The operator gets
        those of `bank`, or all.
        """
        request = api.ListAccountsRequest(bank=bank, after_account=after, limit=limit)
        return list(Attempts(self._route, limit).call("ListAccounts", request, api.ListAccountsResponse).accounts)

    def holds(self, positions: Iterable[int]) -> list[api.Hold]:
        """The states of from 1 to 1,000 holds, of any age, by the positions at which they were placed.

        A position is left out unless it has an accepted hold that names an account of yours.
        """
        return get_holds(self._route, list(positions))

    def open_holds(
        self,
        *,
        bank: int | None = None,
        after: api.Hold | None = None,
        limit: int = 100,
        incoming: bool = False,
        references: bool = True,
    ) -> list[api.Hold]:
        """A page of up to 1,000 open holds that debit a bank, by deadline. A page that is not full is the last.

        For the next page, pass the last hold as `after`. The operator must name a bank. With `incoming`, this lists
        the holds in the bank's favour instead. A pruned hold's reference is read from the archive, unless `references`
        is false. While that is down, the reference is empty, and `reference_unavailable` is set.
        """
        request = api.ListOpenHoldsRequest(bank=bank, limit=limit, incoming=incoming, with_references=references)
        if after is not None:
            request.after_deadline = after.deadline
            request.after_position = after.position
        attempts = Attempts(self._route, ITEMS_PER_ENTRY * limit)
        return list(attempts.call("ListOpenHolds", request, api.ListOpenHoldsResponse).holds)

    def why_not_open(self, closing: api.Transfer, position: int) -> NotOpen | None:
        """Why the post or void at a position got `OUTCOME_HOLD_NOT_OPEN`. `pay` finds this out by itself.

        The answer is `None` if the hold may be older than the ID window, or if only its own chain had closed it.
        """
        return why_not_open(self._route, closing, position, monotonic() + self._route.deadline)

    def search_log(
        self,
        *,
        account: int = 0,
        reference: str = "",
        reference_contains: str = "",
        min_amount: int = 0,
        max_amount: int | None = None,
        accepted_only: bool = False,
        since: Time | None = None,
        until: Time | None = None,
        after_position: int = 0,
        last_position: int | None = None,
        limit: int = 100,
    ) -> api.SearchLogResponse:
        """A page of up to 1,000 transfers in your feed that pass every test that is given. It may be empty.

        While its `through_position` is below its `last_position`, pass those two as `after_position` and
        `last_position` for the next page.
        """
        request = api.SearchLogRequest(
            account=account,
            reference=reference,
            reference_contains=reference_contains,
            min_amount=min_amount,
            max_amount=max_amount,
            accepted_only=accepted_only,
            since=None if since is None else _moment(since),
            until=None if until is None else _moment(until),
            after_position=after_position,
            last_position=last_position,
            limit=limit,
        )
        return Attempts(self._route, 10_000).call("SearchLog", request, api.SearchLogResponse)

    def position_at(self, time: Time) -> int:
        """The position of the last entry that was logged at or before a time, or 0 if none was.

        It raises `Invalid` if entries can still get that time.
        """
        request = api.GetLogPositionRequest(time=_moment(time))
        attempts = Attempts(self._route, ITEMS_PER_ENTRY)
        answer = attempts.call("GetLogPosition", request, api.GetLogPositionResponse)
        if answer.position_at_time >= answer.position:
            raise Invalid(
                "that time has not come yet, or the replica runs 0.6.0 and cannot tell: "
                "nothing later has been logged, so entries can still get it"
            )
        return answer.position_at_time

    def transfers(
        self, ids: Iterable[Id], *, sender: int | Literal["own", "operator"] | None = None
    ) -> list[api.Entry]:
        """The entries, accepted or refused, that own any of the transfer IDs, in the order asked.

        Each bank has its own IDs. `sender` says whose are meant: a bank's number, "operator" or "own". Without
        it, an ID gives your own entry if you have one, and otherwise every other sender's that you may see.

        This searches only the ID window. `search_transfers` can look further back.
        """
        return list(self.search_transfers(ids, sender=sender).entries)

    def search_transfers(
        self,
        ids: Iterable[Id],
        *,
        sender: int | Literal["own", "operator"] | None = None,
        since: Time | None = None,
        until: Time | None = None,
    ) -> api.GetTransfersResponse:
        """Like `transfers`, but the answer's `not_in_window` also lists the IDs that are not known to be unused.

        With `since` or `until`, it searches what was logged in that time instead of the window. Older history is
        read from the archive, an epoch at a time, so keep the range short.
        """
        request = api.GetTransfersRequest(
            ids=map(str, ids),
            own_only=sender == "own",
            sender_bank=_sender_bank(sender),
            since=_bound(since),
            until=_bound(until),
        )
        return get_transfers(self._route, request)

    def statement(
        self,
        account: int,
        *,
        before: int = 0,
        limit: int = 100,
        since: Time | None = None,
        until: Time | None = None,
    ) -> api.GetStatementResponse:
        """The account and its accepted transfers, newest first. For more, pass the last one's position.

        The answer's `balances` has the balance just after each. `since` and `until` are both included.
        A page has 1 MiB of attachments at most, and then gives only each one's size, as `omitted_attachment`.
        """
        request = api.GetStatementRequest(
            account=account, before_position=before, limit=limit, since=_bound(since), until=_bound(until)
        )
        attempts = Attempts(self._route, ITEMS_PER_ENTRY * limit)
        return attempts.call("GetStatement", request, api.GetStatementResponse)

    def limits(self, bank: int | None = None) -> list[api.BankLimits]:
        """A bank's limits, and how many holds it has open.

        A bank may ask only about itself, which is also what `None` gives it. For the operator, `None` gives the
        defaults, and then every bank that has a limit of its own or an open hold.
        """
        request = api.GetLimitsRequest(bank=bank)
        return list(Attempts(self._route, 1).call("GetLimits", request, api.GetLimitsResponse).banks)

    def positions(self, bank: int | None = None) -> api.GetPositionsResponse:
        """A bank's status, and its position in each currency in the open settlement cycle.

        A bank may ask only about itself, which is also what `None` gives it. For the operator, `None` gives every
        bank. The sums are decimal strings, since they can exceed 64 bits: read them with `int`.
        """
        request = api.GetPositionsRequest(bank=bank)
        return Attempts(self._route, 1).call("GetPositions", request, api.GetPositionsResponse)

    def cycle(self, cycle: int | None = None, *, bank: int | None = None) -> api.GetCycleResponse:
        """The bounds and totals of a closed settlement cycle, by default the last. `bank` is as for `positions`."""
        request = api.GetCycleRequest(cycle=cycle, bank=bank)
        return Attempts(self._route, 1).call("GetCycle", request, api.GetCycleResponse)

    def returnable(self, payment_position: int) -> api.GetReturnableResponse:
        """What `pay_back` needs in order to return the payment or posted hold at a position, and how much remains."""
        request = api.GetReturnableRequest(payment_position=payment_position)
        return Attempts(self._route, ITEMS_PER_ENTRY).call("GetReturnable", request, api.GetReturnableResponse)

    def returnable_by_id(
        self, id: Id, *, sender: int | Literal["own", "operator"], date: Time | None = None
    ) -> api.GetReturnableResponse:
        """Like `returnable`, for the payment of any age that `sender` made under `id`, such as a hold's UETR.

        If the ID is not a version 7 UUID, its `date`, to within a day, saves searching the whole archive.
        """
        request = api.GetTransfersRequest(ids=[str(id)], own_only=sender == "own", sender_bank=_sender_bank(sender))
        match accepted_positions(self._route, request, _bound(date)):
            case [position]:
                return self.returnable(position)
            case []:
                raise NotFound(f"that sender has made no payment {id}")
        raise Precondition(f"that sender has used the ID {id} more than once, so name the payment by its position")

    def returns(self, payment_position: int) -> list[api.Entry]:
        """The accepted returns of the payment or posted hold at a position, oldest first.

        None is found if the first was logged below level 4.
        """
        request = api.GetReturnableRequest(payment_position=payment_position, list_returns=RETURNS_PER_PAGE)
        found: list[api.Entry] = []
        while True:
            attempts = Attempts(self._route, ITEMS_PER_ENTRY * RETURNS_PER_PAGE)
            page = attempts.call("GetReturnable", request, api.GetReturnableResponse).returns
            found += page
            if len(page) < RETURNS_PER_PAGE:
                return found
            request.after_returned += sum(entry.transfer.amount for entry in page)

    def signed_receipt(
        self,
        id: Id | None = None,
        *,
        sender: int | Literal["own", "operator"] = "own",
        position: int | None = None,
        with_request: bool = False,
    ) -> str:
        """The receipt of a transfer in the ID window, or of the entry at a position of any age, as text.

        Pass it to `ReceiptKeys.verify_receipt` before you rely on it. For a new entry, this waits about a second for
        the replicas to sign.

        With `with_request`, the receipt of your own entry also proves its client ID, its request number and the exact
        reason for a refusal. A payee is not shown these, so do not give such a receipt to another bank.
        """
        request = api.GetReceiptRequest(
            position=position,
            transfer_id=None if id is None else str(id),
            sender_bank=_sender_bank(sender),
            with_request=with_request,
        )
        return Attempts(self._route).call_for_proof("GetReceipt", request, api.GetReceiptResponse).receipt

    def consistency_proof(self, trusted: str | None = None) -> str:
        """A recent checkpoint with the proof that it extends `trusted`. Pass both to `ReceiptKeys.verify_consistency`."""
        try:
            request = api.GetConsistencyRequest(old_size=0 if trusted is None else Note(trusted).size)
        except NotVerified as error:
            raise Invalid(str(error)) from None
        return Attempts(self._route).call_for_proof("GetConsistency", request, api.GetConsistencyResponse).proof

    def read_log(
        self,
        after: int = 0,
        *,
        follow: bool = False,
        bank: int | None = None,
        since: Time | None = None,
        until: Time | None = None,
        through: int | None = None,
        on_progress: Callable[[int], None] | None = None,
        incarnation: int = 0,
        on_incarnation: Callable[[int], None] | None = None,
    ) -> Generator[api.Entry, None, None]:
        """Each committed entry after a position, once and in order, whichever replicas fail meanwhile.

        With `follow` it waits for new entries, and raises `Unavailable` only once no replica has been
        healthy for the deadline. With `bank`, the operator reads that bank's feed as the bank sees it.

        `since` and `until` select a range of time, and `through` is the last position to read, such as a cycle's.
        Neither `until` nor `through` can be combined with `follow`.

        `on_progress` is called with a position once you have taken every entry up to it and asked for the
        next, and also while there are no entries. Store it, and pass it as `after` when you start again.

        `incarnation` is that of the log which `after` was read from, and is 0 until the ledger is restored.
        `on_incarnation` is called with a new one before any entry of it is given; store that too. If a restore
        has given up entries that you have read, this raises `StaleCursor`.
        """
        if bank is not None and not 0 < bank < 2**32:
            raise Invalid("banks are numbered from 1")
        if through is not None and through < 1:
            raise Invalid("positions start at 1")
        request = api.ReadLogRequest(
            after_position=after,
            incarnation=incarnation,
            follow=follow,
            bank=bank,
            since=_bound(since),
            until=_bound(until),
            last_position=through,
        )
        return read_log(self._route, request, on_progress, on_incarnation)

    def last_kept_position(self, incarnation: int) -> int | None:
        """The last position that the log is known to share with an earlier incarnation.

        After `StaleCursor`, undo what you read after it, and resume from there. It is `None` if the ledger does not
        know that incarnation: read those entries again, and reconcile from the first that differs.
        """
        request = api.GetIncarnationRequest(incarnation=incarnation)
        answer = Attempts(self._route, 1).call("GetIncarnation", request, api.GetIncarnationResponse)
        return answer.last_kept_position if answer.HasField("last_kept_position") else None

    def _next(self) -> int:
        with self._lock:
            self._number += 1
            return self._number

    def _write(self, request: Write, count: int = 0, *, sent_before: bool = False) -> list[Receipt]:
        """Sends a write. Only an approval needs its `count` of items, which its request does not have."""
        count = count or sum(len(getattr(request, items, ())) for items in ("accounts", "transfers", "controls"))
        # An attachment takes about as long as the transfers that have as many bytes.
        attempts = Attempts(self._route, max(count, request.ByteSize() // 256))
        if isinstance(request, api.ApproveRequest):
            attempts = Attempts(self._route, max(count, ITEMS_PER_ENTRY))
        method = request.DESCRIPTOR.name.removesuffix("Request")
        try:
            answer = attempts.call(method, request, api.WriteResponse, lambda it: why_no_answer(request, count, it))
        except Error as error:
            # A request that every replica calls invalid cannot have run at an earlier attempt either.
            if isinstance(error, Invalid) and not is_from_older_release(str(error)):
                raise
            # Any other error is about the last attempt only. An earlier one may have run.
            if sent_before or attempts.may_have_run:
                raise OutcomeUnknown(request, error, count) from error
            raise
        return receipts_of(answer)
