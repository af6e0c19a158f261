# S525: the simulator takes a retry with another certificate for other contents

**Status:** fixed

**Found by** a run of fresh seeds: 1474130922000044 with three replicas.

**Cause.** A mistake in the checker. The simulated operator sent the same transfer under one request number twice, once with a certificate and once without. Only an author's step is part of a request's contents, so the first answer was right.

**Fix.** The checker compares the items and the step. Nobody else has checked this change.

**Test.** The seed passes. No test pins it.

**Cost.** None. Only the simulator changed.
