# Y3: a store that throttles is called damaged

**Status:** fixed

**Found by** an independent test against a mock of S3, by a model.

**How it showed.** Gets under `log/` returned `503 SlowDown` for 20 s. `restore` exited with 1, and said to put an intact object back.

**Cause.** Every failed get could be blamed on its object, provided that the identity could be read. But Amazon throttles each prefix by itself.

**Fix.** The rule is turned around: `failure.rs` lists the failures that damage can cause, and all others are outages. A list of throttling codes alone would have left gateways' 502 and 504,
dropped connections and a directory's `EMFILE`. MinIO's `SlowDownRead` does mean damage. An object must now fail four times, between reads of another that all succeed.
The offline commands wait 120 s for throttling, and 30 s for the first object that looks damaged.

**What no rule can tell.** A store that answers 500 for one prefix for longer than that gives the answers of a damaged one. The advice now says to check the store first.

**Test.** `an_answer_about_load_or_the_way_to_the_store_says_nothing_of_the_object`, `a_command_waits_long_for_throttling_and_once_for_what_looks_like_damage`

**Cost.** A command takes 30 s longer to report real damage.
