# Y1: a copy serves if its file system has no birth times

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A cluster's founding files were on ext4 with 128-byte inodes. A copy of all its files served beside it, at the same addresses on another network.

**Cause.** The machine ID used a time of zero when the file had no birth time, so the copy had the same ID.

**Fix.** A replica refuses to start on such a file system, and says where to move the directory. Inode numbers are no substitute, since copies on two fresh volumes get the same one. Nor is the change time, which `chown` moves.

**Test.** `a_renamed_directory_is_the_same_machine_and_a_copy_is_another`, `a_file_with_no_birth_time_is_no_machine`

**Cost.** Such hosts must move the directory before they upgrade.
