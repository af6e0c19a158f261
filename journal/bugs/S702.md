# S702: `import` exits with "refused" for a file that was paid

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** An operator imported a file, the two-person rule came into force, and the same command exited with 3.

**Cause.** The check of the rule gave the exit code of a refusal before it had looked at any line.

**Fix.** It exits with 2, and says that an earlier run may have paid the lines.

**Test.** The import in `crates/cli/tests/cli/approvals.rs`, which had asserted the wrong code.
