# S800: an edited copy of a file with no name was paid twice

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** A bank imported 200 lines with IDs and no name. Its program made the file again, with new IDs and 20 new lines at the top, and the 200 were paid again. Dropping the first 100 lines did the same.

**Cause.** [K207's fix](K207.md) compared two samples, and asked for half of the later one. Half of each sample was the top of its file, so an edit there left no margin.

**Fix.** The later file now looks up every one of its lines, so only the earlier file is sampled, and no addition or change of order can hide a record. The 32 recorded lines are evenly spaced, so any unbroken seventh of a long file has four.
A record's date and amount, which is its file's number of payments, tell files apart. A run stops if it has four recorded lines of one file, or if recorded lines are half of either file.

| Option | Why not |
|---|---|
| Judge each half of the sample by itself | It mends lines at the top, but a file that loses half its lines is still a toss-up |
| Record every line | It doubles the entries of a file without TLS, and fills the banks' feeds |
| Stop at any one record | Large honest files would stop by chance |
| Tell files apart by the records' client IDs | A bank cannot read the operator's |

Looking up every line would have stopped a new file of a long one's refused lines, which is how those are paid. So records of refused lines alone stop a run only if it has 16 of them from a file that was not recorded in full, and other lines too.

**Tests.** `any_long_part_of_a_file_with_no_name_is_known_wherever_lines_are_added`, `the_refused_lines_of_a_long_file_can_be_paid_under_new_ids`.

**Cost.** Two more look-ups for each line of a large file with no name, and four with TLS. An import of 50,000 lines with TLS took 2.2 and 2.3 s, against 1.5 and 1.6 s before, with test builds on a busy machine. More honest files need a name: those that share about an eighth of a recent file's lines, or half of a short one's.

**What stays.** A new file that has only a few of a long file's lines, under new IDs, usually has too few recorded ones. The manual says to give a name if a program may make its IDs again.
