# W291: a restore to a refused line drops the record of its refusal

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A restore kept the log up to a file's last line, which had been refused. That line was paid from another file, and again once its reference had been rewritten.

**Cause.** The record is logged by the next request. A plan kept a record only if its line was cut off too.

**Fix.** A plan keeps every record of a refusal that it can read. One that is lost with the disks is still gone, as any refusal is ([K30](K30.md)), until the unaltered file is run again.

**Test.** `a_restore_to_a_refused_line_keeps_its_record_and_an_old_take_over_ends_no_turn`
