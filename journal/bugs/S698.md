# S698: `import` accepted an empty name

**Status:** fixed

**Found by** a model, while it worked on `import`.

**How it showed.** `--name="$MONTH"` with an unset variable gave every file the same name. The second month's lines were then reported as accepted earlier, and were not paid.

**Cause.** Nothing checked the name.

**Fix.** An empty name exits with 2, and nothing is sent.

**Test.** `an_import_refuses_an_empty_name`

**Cost.** A file that 0.6.0 began under an empty name must be finished with 0.6.0's command. The message says so, since a new name would pay its lines again.
