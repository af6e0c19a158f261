# S822: the tests of real processes use up their ports

**Status:** fixed

**Found by** CI, in which the last two tests to run failed with "the tests have used up their ports".

**Cause.** Each cluster, S3 server and listener reserved 60 ports for the whole run, which allows 925 reservations. New tests took the suite past that. Only a run of all the tests shows it.

**Fix.** A cluster uses only 30 of those ports, so two clusters now share a reservation. No port is used by two tests, as before.

**Test.** `make rust-cli`.

**Cost.** None. Only the tests changed.
