# E65: after one read of the deny list hangs, no later list takes effect

**Status:** fixed

**How it showed.** A named pipe stood in for the deny list, and was then replaced by a list with another bank. That bank was still let in, and the warning stayed.
The same held for a replica's key.

**Cause.** The one thread that read the file stayed in its first read. [E55](E55.md) only kept that from delaying the other files.

**Fix.** A read that has hung is tried again on a new thread, after 5 s, or a fifth of the time that it has hung if that is longer.

**Test.** `a_deny_list_that_replaces_one_whose_read_hangs_takes_effect`

**Cost.** A file that hangs for a day holds about 50 threads.

**Review.** By reading, the threads are bounded as stated. The `credentials=` file had the same flaw: [E69](E69.md).
