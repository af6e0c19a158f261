# D6: one dishonest replica can collect a quorum of receipt keys

**Status:** fixed

**How it showed.** One address gave a key in another replica's name each time `mendlog receipt keys` was run. After four runs, a
receipt that it had made up verified. The Go verifier also accepted malformed names, and a wrong second signature by one key.

**Cause.** The command believed the number in a key's name, and printed incomplete lists.

**Fix.** It prints nothing if two addresses claim one replica, or if any address gives no key. With TLS, the number must be that
of the replica's certificate. The Go verifier has the other verifiers' rules. Without TLS, a list that leaves out the impersonated
replica proves nothing, as nothing does in plain text.

**Test.** `two_keys_for_one_replica_are_not_printed_together`, `a_key_must_be_named_after_the_holder_of_the_certificate`,
`no_keys_are_printed_unless_every_address_gives_one`, `TestAListWithAMalformedNameIsRefused`, and a new shared vector.

**Cost.** While a replica is down, it must be left out of `--addresses`.
