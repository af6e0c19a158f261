# W96: an old proof makes a retired key its seat's current one

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** A seat went from member 5 to 6 to 7. A bank fetched the keys afterwards, and then added both proofs. Member 6's key became the seat's last line, so it counted as current, and member 7's as retired.
A forgery would also need three more keys that are in the list.

**Cause.** `with_proved_key` appends a key that the list lacks, and leaves a later proof's key in its place.

**Fix.** None has been tried. Moving the later proof's key to the end would mend this case, but not one in which only the old proof is given.

**Test.** `known_bug_w96_old_proofs_leave_a_seats_current_key_last`
