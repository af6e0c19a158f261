# G10: a bank and the operator who run different files at once can both pay an ID that the files share

**Status:** open, untouched

**How it showed.** A review read the code, and then held up the operator's import of a file with an `id` column. Meanwhile the bank imported that file's last line and one more. Both paid it.

**Cause.** Each sender has its own IDs, so only a claim keeps them apart, and a claim is made from the file's highest ID. It takes files whose highest IDs differ,
and the second must have no line that the first has already sent. One sender is safe, since the ledger refuses a repeated ID. So are derived IDs, which take turns by name.

**Options, none built.** A claim for each line is complete, but doubles the entries of every import with IDs, its use of undated IDs, and what the operator adds to a bank's feed.
Turns for all of a bank's unnamed files would limit it to 500 files in a window, and one crashed import would stop the other sender's unrelated ones.
The clean fix is in the ledger: an operator's transfer that asks to use the debited bank's IDs.

**Test.** `known_bug_g10_two_senders_who_start_different_files_together_pay_a_shared_id_once`
