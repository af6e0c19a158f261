"""Constructors of the operator's controls, for `Client.apply_controls`."""

from mendlog.v1 import ledger_pb2 as api


def set_limit(limit: api.Limit, value: int | None, *, bank: int | None) -> api.Control:
    """Changes a limit of one bank or, with `bank=None`, the default for every bank that has no value of its own.

    A `value` of 0 allows none. `None` returns a bank to the default, or the default to its built-in value.
    """
    return api.Control(set_limit=api.SetLimit(bank=bank, limit=limit, value=value))


def open_ledger(incarnation: int) -> api.Control:
    """Opens a restored ledger to writes and expiries. `mendlog restore` and `mendlog status` print its incarnation."""
    return api.Control(open=api.Open(incarnation=incarnation))


def accept_archive_loss(epochs: int) -> api.Control:
    """Lets writes resume although some entries of the archive's first `epochs` epochs have no intact copy."""
    return api.Control(accept_archive_loss=api.AcceptArchiveLoss(epochs=epochs))


def freeze_account(account: int, *, debits: bool, credits: bool) -> api.Control:
    """Stops an account from paying, from being paid, or both. With neither, it unfreezes the account."""
    return api.Control(freeze_account=api.FreezeAccount(account=account, debits=debits, credits=credits))


def set_frozen(account: int, *, debits: bool | None = None, credits: bool | None = None) -> api.Control:
    """Freezes or unfreezes the sides of an account that it names. One that is left out stays as it is. From level 7."""
    return api.Control(set_frozen=api.SetFrozen(account=account, debits=debits, credits=credits))


def close_account(account: int) -> api.Control:
    """Closes an account permanently. It must have no balance, and no open hold that debits it."""
    return api.Control(close_account=api.CloseAccount(account=account))


def set_overdraft_limit(account: int, overdraft_limit: int) -> api.Control:
    """Changes an account's overdraft limit. The new one may be below what the account already uses."""
    change = api.SetOverdraftLimit(account=account, overdraft_limit=overdraft_limit)
    return api.Control(set_overdraft_limit=change)


def set_bank_status(bank: int, status: api.BankStatus) -> api.Control:
    """Suspends a bank, suspends it and releases its holds, or lets it resume."""
    return api.Control(set_bank_status=api.SetBankStatus(bank=bank, status=status))


def set_receiving(
    *, firm_only: bool | None = None, signed_off: bool | None = None, bank: int | None = None
) -> api.Control:
    """Sets what a bank takes from other banks: only firm holds and returns or, while it is signed off, only returns.

    A bank may send this for itself, and the operator must name a bank. A choice that is left out stays as it is.
    """
    return api.Control(set_receiving=api.SetReceiving(bank=bank, firm_only=firm_only, signed_off=signed_off))


def set_net_debit_cap(bank: int, currency: str, cap: int | None) -> api.Control:
    """Caps what a bank may owe the others in a settlement cycle, counting its open holds. `None` removes the cap."""
    return api.Control(set_net_debit_cap=api.SetNetDebitCap(bank=bank, currency=currency, cap=cap))


def set_account_range(bank: int, first: int, last: int) -> api.Control:
    """Sets aside the numbers, both included, with which a bank may open accounts. 0 and 0 leave it with none."""
    return api.Control(set_account_range=api.SetAccountRange(bank=bank, first=first, last=last))


def set_access(
    *, allowed: bool, bank: int | None = None, certificate_serial: str | None = None, holder: str | None = None
) -> api.Control:
    """Denies access to every replica, or allows it again.

    Give a bank, a certificate's serial number in hex, or another holder such as `operator-alice`.
    """
    change = api.SetAccess(bank=bank, certificate_serial=certificate_serial, holder=holder, allowed=allowed)
    return api.Control(set_access=change)


def require_approval(required: bool = True) -> api.Control:
    """Brings the two-person rule into force. To lift it, pass `require_approval(False)` to `Client.propose`."""
    return api.Control(require_approval=api.RequireApproval(required=required))


def withdraw_proposal(position: int) -> api.Control:
    """Closes a proposal, yours or another operator's, without running it."""
    return api.Control(withdraw_proposal=api.WithdrawProposal(position=position))


def close_cycle(cycle: int) -> api.Control:
    """Ends a settlement cycle. It is refused unless that cycle is open, so sending it twice cannot close two."""
    return api.Control(close_cycle=api.CloseCycle(cycle=cycle))


def settle_cycle(cycle: int, *, bank: int | None = None, currency: str | None = None) -> api.Control:
    """Records that a bank, or every bank, has paid its net debit of a closed cycle, which frees that much of its cap.

    It is refused if it covers no debt. See `LIMIT_UNSETTLED_CYCLES`.
    """
    return api.Control(settle_cycle=api.SettleCycle(cycle=cycle, bank=bank, currency=currency))
