# N18: the post of a listed hold has no reference

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A payee posted a hold from `open_holds`, and the payment's receipt lacked the reference.

**Cause.** `Hold` had no such field.

**Fix.** `GetHolds` gives it, and `ListOpenHolds` does if asked, as all three clients do.

**Test.** The conformance case "the post of a listed hold has the hold's reference".

**Cost, and what is left.** The libraries' lists read the log, and for a pruned hold the archive. Each has a way to leave references out, as `mendlog holds` does. See also [W4](W4.md).
