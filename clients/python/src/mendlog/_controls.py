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
