# F2: with TLS, the Java client's failover delayed its own deadlines

**Status:** fixed

**How it showed.** On a busy machine, while replicas failed, calls with a deadline of 2 s ended up to 4.9 s late. The check of the promises saw
it in three runs of `lab.sh` with `CLIENTS=java`. Every answer was true.

**Cause.** `Route.dial` made each replica's channel on the client's one thread, which also runs the timers for deadlines. Each made a new TLS
context, and that derives a key with PBKDF2.

**Fix.** The client sets up TLS for every address when it is built, and a failover only builds a channel from that.

**Test.** `aFailoverDoesNotSetUpTlsAgain`, and the verdict *clients* of the black-box checker.

**Cost.** Building a client with TLS takes longer, by that set-up for each further address.

**Review.** The test fails if a failover sets up TLS again. With TLS and six addresses that were closed or silent, 400 calls with a deadline of 500 ms ended up to 55 ms late on a busy machine,
and the client's thread used 0.4 s of processor time. With the old `Route` that was 423 ms and 3.3 s.
