# Production on separate machines, after the work on slack

**The question,** written before the machines were borrowed. What do runs A and C give now, and is what remains the link or the cores?
A is a million entries a second for 100 s, with 40 million accounts and a site down. In C the primary's site is cut off in silence for 20 s.
One machine cannot answer it: six replicas and their load fill its 32 cores, and its links are a loopback.

The goals:

- A's worst p99 is at most 1.25 times what the same machines give at 150,000 a second.
- In C no second's p99 is above 500 ms at the loss. After the return nothing is shed, the p99 stays within 1.5 times the usual, and the site serves within 40 s.
- Feeds are within a second of the log 10 s after a cause ends.
