# W58: nothing checks that an S3 store refuses to overwrite

**Status:** fixed

**Found by** a review of the design of cold starts, by a model.

**How it showed.** It was found by reading, and has not been shown on a real store. A plan and a move each claim an object that only one may create. A store that ignores `If-None-Match` lets both succeed.

**Cause.** The manual allowed anything that speaks the API, and nothing tested the header.

**Fix.** Each process repeats its first successful put. If that is not refused, it creates nothing more there, and the status says why. Making the check part of a cold start was rejected: the operator would first learn of it in a power cut, and this way it shows as the first replica is upgraded. Reading before each put was rejected, since two readers can both find nothing.

**Test.** `no_store_lets_two_claims_win`

**Cost.** One more put for each process and store. Such a store can still be read, but must be replaced.
