# D3: the hash seed follows from the logged boot ID

**Status:** fixed

**How it showed.** A bank that saw the `started` line of three replicas' logs computed 9,999 hold IDs that collide. That
one request aborted all three.

**Cause.** The seed of the in-memory hash tables was the boot ID, rotated. A page of the hash index that could split no
further failed an assertion.

**Fix.** The host draws `Config::hash_seed` separately at each start, and nothing prints it. Keys that no split
separates go to an overflow list, which is searched only for their own tag.

**Test.** `the_hash_tables_are_seeded_with_a_secret_and_not_from_the_boot_id`,
`thousands_of_keys_with_one_hash_are_all_found`

**Cost.** One more branch when a look-up misses. Whoever does learn the seed can still make look-ups of the colliding
keys take linear time.

**Review.** The script was run again. It held.
