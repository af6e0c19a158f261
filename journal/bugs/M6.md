# M6: a waived store that was unmounted never halts the cluster

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** Old disks started with the share unmounted, and it was waived. It returned with a payment that they lacked, and the cluster went on.

**Cause.** The replicas gave the bare mount point an identity. It then agreed with the log, which ended the debt of its URL.

**Fix.** A running cluster compares every store whose present URL and ID have not been checked since its cold start, and halts if one contradicts the log. The comparison begins at that store's own newest epoch, however many the cluster has archived since.

**Test.** `a_bare_mount_point_does_not_answer_for_the_waived_store_however_long_it_stands_in` (deleted in 6a218109).

**Cost.** See [checked stores](../checked-stores.md).
