# W43: `25,000F` pays 25, and `1250,500` pays 1250

**Status:** open, for three decimals with no unit

**Found by** an independent test of the fixes, by a model.

**How it showed.** Under `from,to,amount,reference`, `25,000F`, `25,000/month` and `25,000-GBP` paid 25. `1250,500 KWD` and `1250,500` paid 1250.

**Cause.** The check of [N12](N12.md) took those suffixes for codes, and passed any three digits after four or more.

**Fixed so far.** `,000` is refused whatever follows, short of a fourth digit. A suffix is a code only if it has a digit, or is an ordinal, a month, `a`, `b` or `x`. Three decimals with a unit are refused.

**Still open.** `1250,500` has the form of `2500,417`, which pays invoice 417 and which other tests require. Telling them apart needs the account's currency, and the parser has no cluster to ask.

**Tests.** `an_amount_with_a_comma_and_a_unit_is_refused`, and `known_bug_w43_three_decimals_with_no_unit_are_refused`, which is expected to fail.

**Cost.** Straight after the amount, references such as `12-INV`, `12d` and `417 rent` need quotes, which do not change a line's ID.
