# R2: `member add` takes the number of a voter that is down

**Status:** fixed

**Found by** an independent test of members, by a model.

**How it showed.** It logged a new address for the voter, which was then cut off when it came back.

**Cause.** The check for "has a seat" tested "is a founder".

**Fix.** A seated or retired member's number is refused with any address. A standby's address cannot be changed while a seat is vacant.

**Test.** `a_seated_successor_is_neither_added_again_nor_said_to_replace_a_standby`

**Cost.** A script that repeats `member add` after the member has taken a seat now gets exit code 3.
