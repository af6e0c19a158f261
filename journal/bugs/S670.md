# S670: a restart makes a missing directory store again

**Status:** fixed

**Found by** an independent test of the running cluster, by a model, as a lead.

**How it showed.** A `file://` store's directory was missing when a replica started. The replica created it, the cluster filled it, and `status --wait` succeeded, although the store was then on the wrong disk.

**Cause.** A process treated a missing directory as an outage only once it had itself seen it.

**Fix.** A replica creates only a store that is not in its data directory's note of the stores. One with an empty disk creates none, unless it may be founding the cluster.

**Test.** `a_store_whose_directory_has_gone_is_not_made_again_by_a_restart`

**Cost.** To replace a destroyed directory store with an empty one, the operator creates the directory.

**What is left.** A mount point that exists and is empty is an emptied store, which a running cluster fills again. It counts as healthy only if a majority of the replicas see that same directory, so this takes replicas on one machine.
Give the URL a directory below the mount point. The third anchor's directory is still made when it is missing.
