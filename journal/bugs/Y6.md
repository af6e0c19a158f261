# Y6: a credentials file of environment variables is misread

**Status:** fixed

**Found by** an independent test, by a model.

**How it showed.** `AWS_ACCESS_KEY_ID='dummy'` was sent with its quotes, and with `export` in front the file had no key.

**Cause.** The parser knew only double quotes and bare names.

**Fix.** It takes the forms that shells, PowerShell and AWS's own files use, and comments. The file and the variables share one check of a key.

**Test.** `a_file_gives_the_same_keys_in_each_usual_form`, `a_key_in_a_file_that_cannot_be_right_is_named_and_not_quoted`
