# Making the tests of waits strict again

**The problem.** Reviews by models found five places where a test had come to accept a wait, or to avoid its cause, after it had failed.

| It no longer demanded | Now | Outcome |
|---|---|---|
| That an idle cluster's voter refuses a serving copy's log | The idle case has its own test on real processes | Passes |
| That a core of five with a leaver or a successor serves or says why | Random runs start that core first, and check it before they add a witness | Passes |
| A cause for a lost tail | Some disk must really lack an uncommitted block, or have started on a damaged superblock | Passes |
| Service beside one old disk or note | A scripted test tries 24 starts. Only the three in which an old disk is the third to lack the last cold start may wait, and must | Passes. The guess that an old note alone would wait there too was wrong |
| That a start waits after a pruned copy has stopped | Each order has a test: one must serve unaided, and one must wait | Passes |

Random runs still allow any doubt beside an old disk, and still keep four sound disks among five voters whose members change. A scripted test now covers a vacant seat beside an empty disk ([K56](bugs/K56.md)).

**A seed that moved.** The fixes changed timings, and seed 39 of five replicas then failed. A store had left keys out of its listings while a restore was planned, so the plan never saw that store's branch.
Once the store was healed, the cluster halted, as it should for entries that no plan listed there. The run demanded service. It now accepts that halt, but only if the store's real keys show that the plan missed its last block.
