# A20: an empty replica joins a founding that a recovery has replaced

**Status:** fixed

**How it showed.** In a simulation, a wiped replica got delayed messages from before a recovery, joined the old incarnation, and
stopped as foreign.

**Cause.** Messages counted toward joining before their sender had shown that it hears this process.

**Fix.** Only processes that have echoed the replica's boot ID count.

**Test.** `an_empty_replica_does_not_join_a_founding_on_the_word_of_delayed_messages`

**Cost.** Joining takes one round trip more.

**Review.** The code was read. Nothing was found.
