# S480: `init` kept certificates that its CA had not signed

**Status:** fixed

**Found by** an independent test of the manual, by a model.

**How it showed.** After `ca.pem` had been replaced, `init` issued nothing and wrote machines' files that could not start. A holder that the new CA had missed was locked out with no word.

**Fix.** A certificate is issued again unless its chain names a CA in `ca.pem`, and `init` fails if it lacks the key for that. Only names are compared, so it misses a CA of your own that has a new key under its old name.

**Test.** `certificates_that_the_ca_has_not_signed_are_issued_again`
