# T13: a store that has gone read-only is healthy, and lacks payments

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** One flush failed under a real ext4, which aborted its journal. Every replica reported no lag, and after a power cut the store lacked ten payments.

**Cause.** [T9](T9.md)'s fix took `EROFS` from a flush for success, on the guess that read-only mounts give it. They give no error. An aborted file system does, and still lists names that it never committed.

**Fix.** That error fails the listing, and says to mount the store again.

**Test.** `no_process_lists_an_object_until_its_name_has_been_flushed`, which had demanded the mistake.

**Cost.** Such a store cannot be read until it is mounted again.
