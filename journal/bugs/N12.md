# N12: `25,000 GBP` pays 25

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** So did `25,50 €` and `25,-`, in a typed line with no reference.

**Cause.** The check needed the next field to be all digits.

**Fix.** It judges that field's leading digits, with whatever could be a unit after them. `25,5` and `+25,000` had slipped through too.

**Test.** `an_amount_with_a_comma_and_a_unit_is_refused`

**Cost.** Straight after the amount and a comma, a reference such as `5`, `-` or `12 High Street` needs quotes, which do not change its ID. A list of units would spare the last, but pay 25 for any currency's name that it lacked.
