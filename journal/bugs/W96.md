# W96: an old proof makes a retired key its seat's current one

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A seat went from member 5 to 6 to 7. A bank fetched the keys afterwards, and then added both proofs. Member 6's key became the seat's last line, so it counted as current, and member 7's as retired.

**Cause.** `with_proved_key` appended any key that the list lacked, and a list did not say how old it was.

**Fix.** A list says in comments at which position a key was current, and all three clients put an earlier key before a later one: see [the design](../retired-keys.md#old-proofs).

**Test.** The shared vectors that `add_order_of_proofs` makes, and `a_successor_cannot_date_its_key_ahead_of_the_others`

**Cost.** `receipt keys` prints one comment for each seat that has had a replacement.
