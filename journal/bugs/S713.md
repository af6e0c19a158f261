# S713: a load that 0.6.0 began could not be repeated if a quoted reference had padding

**Status:** a limit

An independent test of the upgrade found it. The same files were refused with "line 2 differs from what an earlier run loaded". Nothing is lost or loaded twice.

**Cause.** 0.6.0 loaded the reference trimmed. Since [U31](U31.md)'s fix it is kept whole, and a resumed run compares the two.

**What changed.** The changelog says to finish a load before the upgrade, or to trim those references. Accepting either form would be code kept only for a load that spans this one upgrade, and would let a changed line pass as the same.
