# D20: one bank's flood gets the busiest honest bank refused

**Status:** open, untouched

**How it showed.** It is what [D4](D4.md) leaves. At the planned load, one bank sends four fifths of the traffic. Another floods within its
built-in limits, and after about 3.5 billion entries, which is an hour, the first is refused too. The limits are meant to keep one bank from
exhausting what the others share. Nothing is lost, and the status gives notice first.

**Cause.** The window refuses whichever bank has most entries in it, and that is the honest one.

**Fix.** None yet. The ledger cannot tell a flood from real traffic by its size. What to try next is to reserve for each bank what it used in the
window's oldest epochs, so that only growth competes for the spare room.

**Test.** `known_bug_d20_one_banks_flood_does_not_get_the_busiest_bank_refused`

**Cost.** None yet.
