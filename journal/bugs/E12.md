# E12: four replicas never serve if one is behind on a slow link

**Status:** fixed

**How it showed.** With two replicas down and one 8 MB behind on a link of 30 Mbit/s, 130 views went by in a minute, and nothing
was answered.

**Cause.** An answer to a pull took longer than the pull's timeout, so copies of it shared the link. The primary resigned before
one arrived, and the next view dropped the answers and began again.

**Fix.** A backup times large answers, even late ones, and waits twice as long for the next. A primary that has resigned while no
majority was in reach without such a backup waits four times as long the next time, up to 50 s. The first wait is as short as
before, since another primary may not need that backup. Smaller pulls would not do, because one batch can be as large as a whole
answer. Using an earlier view's answers would have needed a new safety argument.

**Test.** `four_replicas_serve_once_the_one_that_is_behind_has_caught_up_over_a_slow_link`

**Cost.** No change of format. Catching up still takes several times as long as the link needs, because the first few views are
short and their copies must drain. After a slow answer, a lost pull is repeated later. If such an outage
ends with replicas that only the backups can reach, the primary first waits out its longer timeout, up to 50 s.

**Review.** The script passes. In the simulator, after outages of 3 to 400 s, two returning replicas were served within 30 ms. When they could not reach the
primary, it took 2 to 22 s, which is now under Cost.
