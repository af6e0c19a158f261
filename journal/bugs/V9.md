# V9: `member replace` keeps another incarnation's proof

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a restore, an interrupted `member replace 4=6` was run again. It exited with 0, and left the proof of the earlier member 6, which banks refused.

**Cause.** Any file of that name counted as the proof.

**Fix.** The file counts only if it is a receipt of the same log and entry. Another log's proof is renamed and not overwritten, since it cannot be made again.

**Test.** `a_replacement_does_not_take_another_logs_proof_for_its_own`.

**Cost.** A repeated run fetches one receipt.
