# S340: `init` without its old directory makes a new CA, and its script locks every bank out

**Status:** fixed under systemd. With containers or Kubernetes, `init` only says that it has made a new CA

**Found by** an independent test of the manual on real processes, by a model.

**How it showed.** Somebody changed a setting in a copy of the description, ran `init` beside it, and ran the six scripts. They replaced the CA and the keys of a serving cluster, which reads them each second.
Every bank was refused, and nothing was lost. A changed `geometry` or number of hosts was also accepted, and would have stopped the next restart.

**Fix.** A script refuses unless it shares a CA with the machine, as each step of a change of CA does. `init` says when it makes a CA, and records the settings that cannot be changed.

**Test.** `a_machines_script_installs_its_files_and_refuses_another_machine` and `a_second_run_refuses_to_change_what_a_cluster_cannot`
