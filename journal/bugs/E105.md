# E105: a full replica that had fallen behind held each read for four seconds

**Status:** fixed

**How it showed.** `testing/black-box/checks/room.py` once got no answer to a read in 5 s. It asks replicas at random. With two real replicas left 7 MiB of a reserve of 16,
its read failed once in ten tries, and each of the two took 4.0 s to refuse.

**Cause.** Replicas prune at different times, and an epoch there takes about 9 MiB. So four can have room while two pass half their reserve, and stop copying the log.
One outage in 32 took two replicas that low, though they kept up that time. One that is behind kept each read until its deadline, waiting for entries that it had decided not to fetch.

**Fix.** It refuses a read as soon as it knows that the read needs such entries, or a checkpoint that it has no room for. The caller turns to another replica.
A larger reserve would only make this rarer, since four replicas with room must go on without the other two.

**Test.** `a_full_replica_that_has_fallen_behind_refuses_a_read_at_once`

**Cost.** A read that arrives just before room is made is refused, where it would have waited.

**Review.** A disk that fills during a state transfer refuses at once too, and answers when it has room. The feed was only read: a subscriber gets the same `UNAVAILABLE`, sooner.
