# U40: `--json` sent a bank's control codes to the terminal

**Status:** fixed

**Found by** an independent test of 0.6.0's guards, by a model.

**How it showed.** A reference had U+009B, which a terminal takes for `ESC [`, and U+202E, which reverses text. With `--json`, `log`, `lookup`, `statement` and `find` printed both as they were.

**Cause.** JSON escapes only the codes below U+0020.

**Fix.** Every line of JSON now passes through the plain output's own test of characters, and those are written as `\uXXXX`. The JSON's value is the same.

**Test.** `json_escapes_what_the_plain_output_escapes_and_keeps_its_value`

**Cost.** One more pass over each line.
