# W100: a copy that starts on the real archive displaces the real cluster

**Status:** fixed

**Found by** a review of the open bugs, by a model.

**How it showed.** A copy of a stopped cluster started at other addresses with the real `--archive`. Ten seconds later it served, and the real cluster called itself left behind. A real cluster that was only cut off from the archive went on paying beside it.

**Cause.** An enquiry that nobody answered was taken as proof of a move. Silence proves nothing.

**Fix.** A replica claims a new home at a cold start only if a witness set of its peers are at home, or after `mendlog accept-move`. See [numbered moves](../numbered-moves.md#who-says-that-it-is-a-move).

**Test.** `a_copy_with_the_real_store_neither_serves_nor_displaces_a_stopped_cluster`

**Cost.** A cold move of most replicas needs one command, and five seconds more. So does a staging copy that has a copy of the store. A false `accept-move` is as harmful as a false `--gone` ([K14](K14.md)).
