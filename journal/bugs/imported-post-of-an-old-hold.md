# W190: an imported post of another sender's old hold gets no reference

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** [U26](U26.md) remains for another sender's open hold from before the ID window. The post got no reference and no note, although the archive was up.

**Fix.** None was tried, and it has no test.
