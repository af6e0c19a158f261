# W301: a restore drops the count of lines that are like an earlier refused one

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A line was refused, and a later run paid two identical ones. A restore went back to between the runs, and the file was run with only those two. One took the refused line's ID, and was reported as refused. Nothing was paid twice.

**Cause.** A plan keeps a count only if a refused line like it is cut off too, which was [W291](W291.md)'s mistake.

**Fix.** A plan keeps every count, as it keeps every record of a refusal. The rule about which counts to keep had now failed twice, so it is gone.
Keeping them all [had been rejected](../kept-refusals.md), because after a restore that undoes a doubled line, the shortened file is refused with advice to put the line back.
That is a refusal and not a false answer, and the advice now says "if all were meant". Looking each line up in the kept log would need the import's name, which no entry has.

**Test.** `a_restore_keeps_the_count_of_lines_like_an_earlier_refused_one`
