# W301: a restore drops the count of lines that are like an earlier refused one

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** A line was refused, and a later run paid two identical ones. A restore went back to between the runs, and the file was run with only those two. One took the refused line's ID, and was reported as refused. Nothing was paid twice.

**Cause.** A plan keeps a count only if a refused line like it is cut off too, which was [W291](W291.md)'s mistake.

**Fix.** None. Keeping every count [was rejected](../kept-refusals.md), since a restore that undoes a doubled line would then advise putting it back. The plan would have to look the line up in the kept log.

**Test.** `known_bug_w301_a_restore_keeps_the_count_of_lines_like_an_earlier_refused_one`
