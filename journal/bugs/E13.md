# E13: with io_uring on ext4, a stalled device blocks the driver

**Status:** fixed

**How it showed.** During a stall of the device, a replica answered nothing, not even `GetStatus`.

**Cause.** The kernel started each write inside the submitting call, where ext4 waits for its journal to update the file's time.

**Fix.** Writes are submitted with `IOSQE_ASYNC`, so a worker of the kernel makes them.

**Test.** `the_submitting_thread_does_none_of_the_writing` (deleted in a58ec0a4). Stalling a real device needs root. In the simulator,
`no_last_resort_is_advised_however_many_disks_stall` checks what the status advises.

**Cost.** Each of a commit's two writes now wakes a kernel thread. This was not measured.

**Review.** The script passes. Nothing else was tried.
