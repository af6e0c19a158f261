# unflushed-names: commands report files that a power cut can lose

**Status:** fixed

**Found by** reading, in an independent test of power cuts by a model.

**How it showed.** On storage that drops what was not flushed, the directory of a finished export had no durable name.

**Cause.** `export`, `certs` and `member replace` did not flush the parents of directories that they made, and `recover --save` did not flush its survey's directory. `archive-urls` was truncated and written in place, so a cut could hide a store from a later recovery.

**Fix.** `create_directory` and `flush_name` flush the names. `archive-urls` is written under another name, and renamed.

**Test.** `what_a_command_has_saved_survives_a_power_cut` and `the_note_of_the_stores_is_never_written_in_place`.

**Cost.** A flush for each new directory.
