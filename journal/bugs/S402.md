# S402: the simulated operator keeps to a plan that missed the last start

**Status:** fixed

**Found by** seed 1000000046001033 of three replicas.

**How it showed.** Every disk was lost, and each try to carry out the plan was refused with "a cluster has been started since this plan was made".

**Cause.** The simulator. The only store hid objects while the plan was made, so the plan followed another start than the anchor's last. The refusal was right, and the operator must then plan again. It did so only if every anchor's record was garbled.

**Fix.** It also plans again if a store omitted a key, or falsely said "not found", while that plan was made. The seed then passes.
