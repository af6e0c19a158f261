# S613: a refused payment's retry is told of a later payment

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A payment that was named by its date was refused. After the window its ID and a new date named a second one, which was paid. A retry of the first was told that it was paid, at the second's position.

**Cause.** An accepted use outranked every other, whatever its date.

**Fix.** The transfer's own attempt under its own date outranks every use under another.

**Test.** `a_refusal_is_not_replaced_by_a_payment_under_a_later_date`.

**Cost, and what is left.** That of [S612](S612.md).
