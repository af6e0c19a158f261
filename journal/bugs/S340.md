# S340: `init` without its old directory makes a new CA, and its script locks every bank out

**Status:** fixed

**Found by** an independent test of the manual on real processes, by a model.

**How it showed.** Somebody changed a setting in a copy of the description, ran `init` beside it, and ran the six scripts. They replaced the CA and the keys of a serving cluster, which reads them each second.
Every bank was refused, and nothing was lost. A changed `geometry` or number of hosts was also accepted, and would have stopped the next restart.

**Fix.** A script refuses unless it shares a CA with the machine, as each step of a change of CA does. `init` says when it makes a CA, and records the settings that cannot be changed.

Containers and pods have no script, so the replica now applies the same rule, under `--keep-ca`, which `init` sets. A running one ignores such files and says so in its status. One that restarts on them exits, since it keeps the CAs' digests
in its state directory. The rule is not for every replica, because 0.5.0 lets a stopped cluster change its CA at once. Naming each Secret after its CA would have covered Kubernetes alone.

**Test.** `a_replica_refuses_files_with_a_new_ca_and_takes_each_step_of_a_change`, `a_machines_script_installs_its_files_and_refuses_another_machine` and `a_second_run_refuses_to_change_what_a_cluster_cannot`
