# B18: six private directories are reported as one healthy store

**Status:** fixed

**How it showed.** Each replica had its own directory at the same path. The status showed one healthy store.

**Cause.** Peers with other bucket IDs were silently ignored.

**Fix.** A store is `unshared` once, for 6 s, as many replicas have used another in its place as use it.

**Test.** `private_directories_are_not_reported_as_one_healthy_store`

**Cost.** None.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
