# The target on separate machines

**The question.** Does the target hold when each replica has its own disk, eight cores and a real link, with TLS, feeds and the archive on, through the loss of a site and a power cut?
One 32-core machine cannot answer it. With feeds a replica needs over five cores, and the load needs about as many as two replicas.
