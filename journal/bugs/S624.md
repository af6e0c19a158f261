# S624: `import` paid part of a file that could never finish

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** A chain of 9,000 lines with long references passed `--dry-run`. The import paid the line before it, and exited with 5 on every run.

**Cause.** The check of a chain counted its lines, but not its bytes.

**Fix.** The file's check counts both. A chain of posts goes without its holds' references if those would not fit. An error after a logged refusal also exits with 5 now, since its own code may say that nothing ran.

**Tests.** `a_chain_that_is_too_large_for_a_request_stops_the_whole_file`
