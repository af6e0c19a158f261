# Firm holds

A trial as a national scheme found five ways round "the payee's bank decides, by a hard deadline". A hold that was ten minutes old got a fresh timeout. The payer could post its own
hold, void it, or skip it. The payee could post 1 of 500.

## A flag in the API, and a kind in the log

In the API a firm hold is a hold with `firm` set. A new `TransferKind` would have stopped the released Rust client's feed, and any payer could have caused that at any payee.
With a flag, an old payee program sees a hold, and posts it. Inside, it is a kind of its own, with first byte 129, so `Transfer` and the prepared 80 bytes did not grow.

A hold's record was a full cache line already. But its sender follows from its expiry queue, which freed eight bytes for the flag and [the payee's bank](incoming-holds.md).

## Outcomes

The first design had four new outcomes. The released Rust client cannot decode a response or a feed's page with an outcome that it does not know. So one bank's signing off would have broken
the programs of all who pay it. The rule became: **only the sender of a firm hold, and the operator, see a new outcome.**

| Planned | Became | Cost |
|---|---|---|
| `DEADLINE_PASSED`, `PAYEE_SIGNED_OFF` | Kept for the sender. The payee's feed has `COUNTERPARTY_UNAVAILABLE` | The payee cannot count late arrivals |
| `FIRM_HOLD_REQUIRED` | `COUNTERPARTY_UNAVAILABLE` | A payer cannot tell it from a frozen account. The command's hint names the case |
| `REASON_REQUIRED` | `HOLD_MISMATCH` | Likewise |

## What keeps a late post refused

An ordinary hold waits for fresh readings of the clocks, because an early stamp would shorten its life. A firm hold's stamp does not set its deadline, so it skips that gate.
We looked at letting its post skip the gate too, and rejected it: a primary that wakes with a stopped clock would settle a payment long after its deadline, which is the fault that firm holds exist to end.
Such a primary can still accept a late *hold*. That reserves money for a moment, and then expires.

While the clocks disagree, ordinary holds all wait. That had hidden a case: a post is judged by its hold's deadline, which the primary reads from the applied state, and a hold may be sealed but not applied.
Making every post of an unknown hold wait whenever any firm hold is in flight would, under steady traffic, never answer a repeated post. But a firm hold's deadline is in its request.
So such a post waits only if a firm hold in flight has its deadline between the bounds. A firm hold with such a deadline waits itself, so it cannot share a batch with its post either.

## Smaller choices

- **The operator can answer a firm hold, and is bound by a bank's choices.** Without TLS everybody is the operator, and the rules would otherwise be unusable or invisible there. Funding is exempt.
- **Returns reach a bank that has signed off.** They need no answer.
- **Each choice is optional in the control,** so that a gateway which signs off cannot undo `firm_only` by accident.
- **A void after the deadline is accepted** until the expiry is logged, as for any hold. Both release the money.
- A bank's control made one old test in the sequencer wrong: it let *any* control through a closed ledger, since only the operator could send one. It now checks the caller.

[The results](results/2027-01-08-firm-payments.md) have the latency and the cost.
