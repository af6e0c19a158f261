# Y2: new pod addresses stop a cold start

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** Replicas had fixed names, and listened for clients on their pods' IP addresses. After all restarted with new ones, on the same volumes, they waited for `accept-move`.

**Cause.** A store knew a member's home by its bound addresses as well as by its machine.

**Fix.** A member is known by [its machine ID and its own peer name](../one-machine.md), and no bound address is looked at. The name is kept because a snapshot of the state volume keeps the ID.

**Test.** `a_member_takes_a_new_data_disk_and_new_addresses_with_no_operator`, `peer_names_change_in_a_rolling_restart_and_not_in_a_cold_start`

**Cost.** If `--peers` lists IP addresses, changing most of them while the cluster is stopped takes a plan.
