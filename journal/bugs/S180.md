# S180: a backup on a slow link flooded it a second time with repeated pulls

**Status:** fixed

**How it showed.** The test of [E12](E12.md) failed at 3 Mbit/s once compact entries left its backup 3.6 MB behind, and not 5 MB. Two replicas were down,
and the other four had not served after 200 s.

**Cause.** The first views' repeated pulls queued 150 s of answers on the link. A backup forgets a pull after 60 s, so it could not time the later answers, and
its last measured time lapsed too. It then took the link for a fast one, and sent over twenty more pulls behind the copies that were still draining.

**Fix.** Any large answer keeps the last measured time from lapsing, even if its pull has been forgotten.

**Test.** `a_slow_link_is_not_flooded_again_while_it_drains_the_answers_to_old_pulls`

**Cost.** None in format. The first flood is unchanged, so such a catch-up still takes many times as long as the link needs.
