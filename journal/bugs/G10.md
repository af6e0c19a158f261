# G10: a bank and the operator who run different files at once can both pay an ID that the files share

**Status:** fixed

**How it showed.** A review read the code, and then held up the operator's import of a file with an `id` column. Meanwhile the bank imported that file's last line and one more. Both paid it.

**Cause.** Each sender has its own IDs, so only a claim keeps them apart, and a claim is made from the file's highest ID. It takes files whose highest IDs differ,
and the second must have no line that the first has already sent. One sender is safe, since the ledger refuses a repeated ID. So are derived IDs, which take turns by name.

**Fix.** Before its first line, an import claims every unsent line that gives its ID, and reads the other sender's claims. If it was second for any, it pays nothing and names them.
Each line has one winner, so if both senders stop, each can take out the lines that it lost and go on. A claim's ID depends on the debit account, or the operator's claim for one bank
could stand in for one that another bank must see. A line is not sent with a later date than its claim, which would be forgotten first.

**Cost.** With TLS, a file with IDs takes twice the entries and twice the undated IDs, and the operator's claims are in the bank's feed. It was not timed. Named files without IDs cost no more.

**Not built.** Turns for all of a bank's unnamed files would limit it to 500 files in a window, and one crashed import would stop the other sender's unrelated ones.
The cheap fix is in the ledger: an operator's transfer that asks to use the debited bank's IDs.

**Tests.** `two_senders_who_start_different_files_together_pay_a_shared_id_once`, `a_crashed_import_keeps_its_lines_and_finishes_them_under_their_first_date`
