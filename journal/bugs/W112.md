# W112: a hole after a refusal makes a plan forget that refusal

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A store had lost a log object from after a refusal that the target cut off. The plan kept no refusal, and the retry was paid as well as its replacement.

**Cause.** The replay walked back from the tip, and at a hole fell back to the log of the target's epoch. A block that went missing during the replay also discarded all that had been found.

**Fix.** The walk crosses each hole by a later checkpoint's index, or goes forward from the last epoch's end if that index is lost too. A missing block ends the replay, and keeps what it has found.

**Test.** `a_refusal_is_kept_whichever_later_object_of_the_log_is_lost`

**Cost.** The plan reads the manifest of each checkpoint that it passes.
