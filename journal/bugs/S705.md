# S705: `TooOld` does not say that a post's hold is open

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** A post that was dated outside the ID window failed with "has never run" in the libraries, and the payee then posted the hold.

**Cause.** Only `Refused` had the warning.

**Fix.** In all four libraries, the message says to void a post's hold before paying in another way. So do the manual's tables.

**Test.** `a_post_that_is_too_old_says_that_its_hold_must_be_voided`, for Rust.
