# S396: the simulator times a disk's first reading from its process's start

**Status:** fixed

**Found by** seed 1638540469000198 of three replicas on ab0a1ee8.

**How it showed.** A write beside a lost entry was refused as unavailable, and not with `DATA_LOSS`, because a peer had lately been unable to read its disk.

**Cause.** The check. A replica gives that reason for a few seconds after such a peer's last word, and the check allowed for it only within 15 s of some start. This peer had taken 13 s to read its disk.

**Fix.** The 15 s now run from the last time that any replica heard that word. After an ordinary start, which sends none, the check no longer allows that reason at all. The loss must still be named within ten seconds.
