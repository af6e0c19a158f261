# W43: `25,000F` pays 25, and `1250,500` pays 1250

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Under `from,to,amount,reference`, `25,000F`, `25,000/month` and `25,000-GBP` paid 25. `1250,500 KWD` and `1250,500` paid 1250.

**Cause.** The check of [N12](N12.md) took those suffixes for codes, and passed any three digits after four or more.

**Fix.** One to three digits after the amount's comma are refused, however long the amount is. A suffix makes them a code only if it has a digit, or is an ordinal, a month, `a`, `b` or `x`.

The first fix let `1250,500` through, because `2500,417` is the plain way to pay invoice 417. Asking the cluster whether the currency has three decimals was considered. It would still pay 1250 for
1,250,500 pounds typed with one comma, and `--dry-run` has no cluster. `25,417` was already refused, so the rule no longer depends on the amount's size.

**Test.** `an_amount_with_a_comma_and_a_unit_is_refused`

**Cost.** Straight after the amount, references such as `417`, `12-INV` and `12d` need quotes or semicolons, which do not change a line's ID.
