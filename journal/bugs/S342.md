# S342: `compare` gives up after two seconds, whatever its deadline

**Status:** fixed

**Found by** an independent test of the manual on real processes, by a model.

**How it showed.** During a short pause, and once on a busy cluster, it said that no replica was serving. A nightly job would have reported a false outage.

**Fix.** It asks again until `--deadline`.

**Test.** `a_comparison_looks_for_a_replica_until_its_deadline`
