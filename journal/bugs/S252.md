# S252: a new write beside a lost entry is told only that the replica is reloading

**Status:** fixed

**Found by** seeds 1000000013101042, 5033779270000064 and 2384421217000160. The check had been loosened to accept it, and is now as strict as it was.

**Cause.** The primary looks a refused request up if the table of clients cannot show that it is new. After a restart, look-ups wait for the lost entry, and the write got their refusal in place of its own.

**Fix.** It gets `DATA_LOSS`, which says nothing of whether a write has run.

**Test.** `a_new_write_that_only_a_look_up_could_tell_from_a_retry_is_told_of_the_loss`
