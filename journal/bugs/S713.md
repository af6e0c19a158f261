# S713: a load that 0.6.0 began could not be repeated if a quoted reference had padding

**Status:** fixed

An independent test of the upgrade found it. The same files were refused with "line 2 differs from what an earlier run loaded". Nothing is lost or loaded twice.

**Cause.** 0.6.0 loaded the reference trimmed. Since [U31](U31.md)'s fix it is kept whole, and a resumed run compares the two.

**Fix.** A resumed run also accepts a loaded reference that is the line's without its padding, and says how many there were. At first only the changelog changed, for fear that an edited line would pass as the same.
But nothing else may differ, and the ledger already ignores that padding when it compares a repeat with a loaded payment. A line that has lost its padding is still refused.

**Test.** `a_load_is_resumed_although_an_earlier_run_trimmed_its_references`
