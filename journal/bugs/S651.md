# S651: the repeated post of a long loaded hold was called a conflict

**Status:** fixed

An independent test of 0.6.0 suspected it from the code. It showed on six replicas, with a loaded hold of 60 days ago and its loaded post of 10 days ago. Once both had left the ID window, `mendlog post HOLD --id POST` exited with 6.

To compare a repeat with the first post, the command searches back from that post for its hold, and it gave up after 31 days. Only a loaded hold can be older, and its ID is kept for good. So the last step now looks among the kept IDs.

Test: `the_post_of_a_long_loaded_hold_can_be_repeated_after_the_id_window`.
