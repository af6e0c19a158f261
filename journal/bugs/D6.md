# D6: one dishonest replica can collect a quorum of receipt keys

**Status:** fixed

**How it showed.** One address gave a key in another replica's name each time `mendlog receipt keys` was run. After four runs, a
receipt that it had made up verified. The Go verifier also accepted malformed names, and a wrong second signature by one key.

**Cause.** The command believed the number in a key's name, and printed incomplete lists.

**Fix.** It prints nothing if two addresses claim one replica, or if any address gives no key. With TLS, the number must be that
of the replica's certificate. The Go verifier has the other verifiers' rules. Without TLS, every replica must give a key.
A dishonest replica that is the only one asked can pose as a restored cluster of one, the only size at which one replica is a majority. Nothing that it says
tells it from an honest one, so the command prints such a key only with `--cluster-of-one`. And no verifier counts such a key in a list that has a larger cluster's.

**Test.** `two_keys_for_one_replica_are_not_printed_together`, `a_key_must_be_named_after_the_holder_of_the_certificate`,
`no_keys_are_printed_unless_every_address_gives_one`, `without_tls_no_keys_are_printed_unless_every_replica_is_asked`,
`TestAListWithAMalformedNameIsRefused`, `a_replica_that_says_it_has_no_peers_is_not_taken_at_its_word`, and four shared vectors.

**Cost.** While a replica is down, it must be left out of `--addresses`. Without TLS, no keys are printed until it is back.
A ledger that has been on one replica and on several needs two lists of keys.

**Review.** In plain text, a list that left out the impersonated replica was still printed. It no longer is.
A second review found no use of `receipt keys` on one replica in the documents or the checks, and no way to pose as a larger cluster.
A third removed each rule in turn, and saw its test fail: the cluster of one and the wrong second signature in the Rust, Python, Java and Go verifiers, the
numbers in Go's names, and all five checks of `receipt keys`.
