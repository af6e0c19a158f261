# W221: one unreadable object of a given-up log keeps a store out of use

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seeds 1000000004005565 of five replicas and 1000000004008129 of six, a restored cluster waited for a store that answered. After the waiver, that store never got another upload, and was called healthy with no warning.

**Cause.** The comparison reads some objects of each earlier incarnation that the log lacks, and failed if one could not be read. Nothing uploads a given-up object again, so every later comparison failed too.

**Fix.** The comparison goes on to the other objects. If none can be read, it agrees only if the log records that they were given up. Otherwise it still fails, and a warning names the object.

**Test.** `an_unreadable_object_of_a_log_that_was_given_up_does_not_keep_its_store_out_of_use`, `an_unreadable_object_that_no_plan_saw_is_named_and_halts_the_cluster_once_it_can_be_read`

**Cost.** None.
