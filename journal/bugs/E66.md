# E66: a deny list or a store's `ca=` file whose read hangs keeps a replica down

**Status:** fixed

**How it showed.** With a named pipe in place of either, a replica that started answered nothing, not even `GetStatus`.

**Cause.** [E16](E16.md) and [E60](E60.md) let a start go on if those reads fail, but it still waited for them.

**Fix.** They are read on another thread, and count as unusable after 5 s.

**Test.** `a_replica_restarts_with_a_deny_list_whose_read_hangs_and_lets_nobody_back_in`, `a_replica_starts_with_a_stores_ca_file_whose_read_hangs`

**Cost.** A first start, which has no copy of the deny list, now fails if the list takes over a minute to read.

**Review.** Five seconds were too few for a first start: [E70](E70.md).
