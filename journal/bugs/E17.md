# E17: a disk that is mounted under a running replica is not noticed

**Status:** fixed

**How it showed.** Three replicas started on empty mount points. Their disks were then mounted, as the status asked, and nothing
changed. Within 8 s each disk's receipt key was overwritten with the stand-in.

**Cause.** The replica kept the directory's descriptor and never looked at the path again, except for the key, which it opened by
path.

**Fix.** A thread compares the path with the descriptor twice a second. If the path names another directory with a replica's
files, the replica hands over and exits with 1. If it names nothing or an empty directory, the replica only warns, because a
restart would give up a good disk. The key is opened through the descriptor, and a key whose three copies agree is used, never
overwritten. Not tried under systemd, whose private mount namespace might hide the new mount; the runbook says to restart in that
case.

**Test.** `a_replica_exits_when_its_own_disk_appears_and_leaves_that_disks_key_alone`,
`an_intact_key_that_is_put_in_place_is_used_and_not_overwritten`

**Cost.** One more thread.

**Review.** Both scripts pass. By reading, a replica exits only if the path names another inode that holds a replica's files; an error or an empty directory does not stop it.
