# Y4: a store's new CA is never read

**Status:** fixed

**Found by** an independent test against a mock of S3, by a model.

**How it showed.** Both CAs were put in the `ca=` file before the store changed its certificate. Uploads then stopped until a restart.

**Cause.** The pool of connections was built once.

**Fix.** The file is read again at most once a second, and the pool is rebuilt if its certificates have changed. Reading only after a failure would have gone on trusting a CA that was removed.
The system's certificates are many, so they are read again only after a failed connection.

**Test.** `the_file_is_read_again_and_an_unusable_one_changes_nothing`

**Cost.** One small read a second for each store with `ca=`.
